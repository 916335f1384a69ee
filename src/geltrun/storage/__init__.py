"""Versioned on-disk formats: deployments, node stores and event logs."""
