# Plan below bound under overload

Found by a model that tested the running cluster and its commands.

- **Symptom:** At twice the load, `plan` carried up to 0.9% less than its upper bound, where the guide stated 0.01%.
- **Cause:** Two promises conflict: the most traffic, and priority for the first fifth of each demand. A protected Gbps
  that crosses two full links displaces two others. At twice its load `backbone` is 0.9% below the bound, and 0.008%
  without the protected parts and the floors. Lower costs of latency and utilization changed nothing.
- **Fix and cost:** None. The priority stays, because the controllers apply it and `plan` predicts them. The guide
  states its cost, which is now [limited as in the controllers](plan-predicts-less-than-controllers.md). In the test below the bound is
  reached only if one pair gets nothing, so no routing keeps both promises.
- **Test:** `test_an_overloaded_plan_reaches_its_upper_bound` in `tests/te/offline/test_plan_against_highs.py` is an
  expected failure. `test_only_priorities_limit_an_overloaded_network` shows that nothing else is lost.
