"""Offline provisioning: slices, candidate paths, link pruning, shares and safe plans."""
