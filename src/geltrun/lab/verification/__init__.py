"""Checks of the five promises. They use the logs, and no controller or router code."""
