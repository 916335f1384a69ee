"""Traffic matrices from the byte counters in a Prometheus server."""
