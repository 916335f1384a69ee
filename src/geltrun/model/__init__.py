"""Frozen values that the other packages exchange. Imports numpy and msgspec only."""
