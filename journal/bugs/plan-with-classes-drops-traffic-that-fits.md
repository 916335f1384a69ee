# Plan with classes drops traffic that fits

Found by a model that tested the running cluster and its commands.

- **Symptom:** With classes, `plan` lost 24 to 30% in a network that could carry everything.
- **Cause:** Interactive traffic was routed first and alone, and took links that only default traffic needed.
- **Fix and cost:** If any demand loses traffic, one linear program with all classes refines the routing, for up to
  4,000 demands that must move. It adds up to about 15 s to a plan of a large congested network, and to each case of a
  sweep.
- **Failed attempt:** Refining a part of a heavily overloaded `backbone` took minutes for 1,000 demands, so there the
  first-order result stands. Lower bounds at the first-order floors made the gains of upgrades depend on the warm start,
  so the floors are tiers of the objective.
- **Test:** `tests/te/offline/test_plan_against_highs.py`, which compares with HiGHS on random networks.

## Above 4,000 demands

There the bug remained, and was larger than the 0.2% that had been measured. One first-order solve of all classes now follows
(`te/offline/joint_classes.py`). It takes 5 to 24 s on `backbone`, also in each case of a sweep that loses traffic.

| Load of `backbone` with classes | Carried Gbps before | Without the exact path search | After |
| --- | --- | --- | --- |
| 1.25 | 746,427 | 746,461 (all) | 746,461 |
| 1.5 | 833,617 | 841,389 | 841,480 |
| 2 | 856,363 | 880,088 | 880,402 |
| 3 | 880,430 | 910,191 | 910,482 |
| 6 | 899,523 | 988,657 | 991,830 |

- **Failed attempt:** Fixing each interactive demand at its first result left that class up to 2.6% below HiGHS in 4 of 300 networks.
  Only the floors and the class's total are kept now.
- **Failed attempt:** Searching for bounded paths only with several weights of the latency. On `backbone` at twice its load, HiGHS
  gained 295 Gbps from one round of exact searches. Those now run for the 1,000 demands that may gain most, except with a
  deployment, where they doubled the time for 60 Gbps. The result is 0.004% below the optimum of 880,441 Gbps, for which HiGHS needs 12 minutes.
- **Test:** `test_classes_lose_no_traffic_without_the_exact_program`, to 0.03% of the carried traffic.
