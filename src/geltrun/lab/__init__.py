"""Everything that stands in for a real network, or judges a run. No production node needs it."""
