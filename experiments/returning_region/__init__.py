"""Measurements of a region's return. See journal/returning-regions.md."""
