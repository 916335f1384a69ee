# Plan below bound under overload

Found by a model that tested the running cluster and its commands.

- **Symptom:** At twice the load, `plan` carried up to 0.9% less than its upper bound, where the guide stated 0.01%.
- **Cause:** Two promises conflict: the most traffic, and priority for the first fifth of each demand. A protected Gbps
  that crosses two full links displaces two others. On `demo` at twice its load the exact optimum is 0.18% below the
  bound, and 0.02% with only the floors.
- **Fix and cost:** The priority stays, because the controllers apply it and `plan` predicts them. The guide states its
  cost.
- **Test:** `test_only_priorities_limit_an_overloaded_network` in `tests/te/offline/test_plan_against_highs.py`.
