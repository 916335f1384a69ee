"""Read-only views of a running cluster or a finished run. No node depends on this package."""
