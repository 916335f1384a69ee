"""One slice's cycle: estimator, planner and rollout without I/O, and their service."""
