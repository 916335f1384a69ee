"""What a node tells an operator about itself: Prometheus metrics and JSON logs."""
