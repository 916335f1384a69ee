# An upgrade made the policy unsatisfiable

Found by a model that tested 0.6.0.

- **Symptom:** `plan` ordered a cheap, slow member for a bundle, and `provision` then refused the network under the same policy.
- **Cause:** The policy was checked only on the original network.
- **Fix and cost:** A candidate that breaks a rule by itself is discarded. If the selected ones break one together, the worst is discarded and the selection repeats; the lower bound stays that of the first run. The case had a bundle of 30 and 60 ms under a bound of 46 ms, which is refused since a bound applies to the slowest member. Its slow circuit is now only a candidate, and it still fails on 0.6.0.
- **Test:** `test_no_upgrade_puts_a_latency_rule_out_of_reach` in `tests/te/offline/test_upgrade_selection.py`.
