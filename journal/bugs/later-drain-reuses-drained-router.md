# A later drain sent traffic back to a drained router

Found by a model that tested 0.6.0.

- **Symptom:** A link drain left a pair only an excluded circuit to the undrained router of its target. It predicted no loss, and the drained router received 20 Gbps again.
- **Cause:** The search with exclusions counted a drained router as a way to reach its site, unlike the search without them.
- **Fix and cost:** `count_hops` counts no path that ends at a drained router, so every command that checks connectivity refuses this, as it does without a policy.
- **Test:** `test_a_pair_whose_exclusions_leave_only_a_drained_egress_is_disconnected` in `tests/te/test_drained_egress.py`.
