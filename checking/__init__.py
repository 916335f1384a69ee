"""Checks of the real controller and router cores under injected faults, on small networks."""
