"""Baselines, traces and reports, computed from the nodes' event logs."""
