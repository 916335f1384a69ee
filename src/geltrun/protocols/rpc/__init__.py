"""The gRPC contract between nodes, and its conversions to and from model values."""
