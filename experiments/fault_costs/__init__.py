"""What machine faults cost on real processes. See docs/benchmarks/recovery.md."""
