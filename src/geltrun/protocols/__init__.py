"""The wire protocols: the gRPC contract between nodes, gNMI and BGP."""
