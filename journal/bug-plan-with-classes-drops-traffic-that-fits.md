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
