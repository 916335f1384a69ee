"""gNMI: the service of a router, and the reader of a controller."""
