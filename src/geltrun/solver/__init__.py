"""The regularized path-flow solver and path generation. Knows nothing of slices."""
