# Sites option permutes repetita demands

Found by a model that tested the running cluster and its commands.

- **Symptom:** With `--sites` in another order, demands moved to other pairs.
- **Cause:** Demands name nodes by position, and `--sites` renumbered them.
- **Fix and cost:** A `.graph` keeps its order, so the demands also fit the imported scenario and the API's topology.
  Text matrices for such a graph must now be in the graph's order.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
