# Simulate crashes with rogue and one way link

Found by a model that tested the running cluster and its commands.

- **Symptom:** `simulate` ended in a `KeyError`.
- **Cause:** The rogue controller searched for detours in an undirected graph.
- **Fix and cost:** The graph is directed. No cost.
- **Test:** `tests/lab/test_rogue_detours.py`.
