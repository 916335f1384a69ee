"""Baselines, traces, reports and promise checks, computed from the nodes' event logs."""
