# Latency bound after a member's failure

Found by a model that tested the running cluster.

- **Symptom:** A bundle had members of 5 and 45 ms, and the faster one failed. Interactive traffic stayed on it, although
  an idle detour of 28 ms put the bound at 38.6 ms.
- **Cause:** Controllers and headends used each bundle's latency with every member up.
- **Fix:** Both use the latency of the members that are neither down nor drained. A headend refits if that returns interactive
  traffic to its bound, even if its plan still fits the budget.
- **Cost:** A plan searches for its shortest paths again when a latency changes. Bundles of equal members cause no such change.
- **Test:** `test_interactive_traffic_leaves_a_bundle_whose_live_member_exceeds_the_bound` in `tests/te/test_priorities.py`,
  with and without a controller.
