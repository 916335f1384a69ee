# Protecting long pairs lost a tenth of the throughput

Found by a model that tested the running cluster.

- **Symptom:** A line of two overloaded links carried 181 of 200 Gbps. With a long pair of 2,000 Gbps, its floor alone cost a fifth.
- **Cause:** The protected part and the floor of each pair had no limit on their total cost.
- **Fix:** A plan that loses over 2% is compared with a maximum flow, and moved toward it until it is within 2%, or 3.5% for floors.
  The case carries 195.9 Gbps.
- **Rejected:** Scaling the protected part by a bound from the prices. On one heavily overloaded link that bound is large although protection costs nothing.
- **Conflict:** A floor of 2% for every pair and 95% of central cannot both hold if that floor crosses several full links. The brief's
  95% wins, so such a pair gets less than its floor. `test_budget_below_the_protected_fraction_serves_every_pair` in
  `tests/te/test_planner.py` shows it as an expected failure.
- **Cost:** One more solve in a slice that loses over 2%. With the alternative for classes, the mean CPU time of a warm plan on
  `backbone`, at static shares and on one core, changed as below. Slices that lose nothing run no further solve.

  | Traffic | Before | After |
  | --- | --- | --- |
  | peak | 27 ms | 29 ms |
  | 1.5 times the peak | 32 ms | 54 ms |
  | 1.3 times the peak, with classes | 63 ms | 123 ms |

- **Test:** `test_protecting_a_long_pair_costs_under_five_percent` in `tests/te/test_priorities.py`.
