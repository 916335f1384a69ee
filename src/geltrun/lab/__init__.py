"""Everything that stands in for a real network, or judges a run. Only ``cli`` imports it."""
