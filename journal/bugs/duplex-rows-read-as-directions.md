# Duplex rows read as directions

Found by a model that tested the running cluster and its commands.

- **Symptom:** Rows with a reverse capacity became single directions, so a bundle had half of its capacity.
- **Cause:** The inference counted opposite rows and ignored the reverse capacities.
- **Fix and cost:** A table with a reverse capacity is full duplex, unless rows share a circuit ID. A table of
  directions that has this column and no IDs now needs `--directed`, as a warning says.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
