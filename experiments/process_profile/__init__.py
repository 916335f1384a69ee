"""CPU time of a cluster of processes, by role, thread, period and function."""
