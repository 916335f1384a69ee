"""Replay the jobs of controllers and relays in one process."""
