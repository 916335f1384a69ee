"""Synthetic scenarios."""
