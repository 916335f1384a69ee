"""Starts node processes on one machine, restarts them, and injects a scenario's faults."""
