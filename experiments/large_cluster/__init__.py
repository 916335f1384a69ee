"""The drill of a large cluster, as processes on one machine or on many machines."""
