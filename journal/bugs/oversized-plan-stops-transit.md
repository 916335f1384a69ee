# A plan with millions of paths stopped transit traffic

**Found by.** A model that tested the running cluster.

**How it showed.** A router accepted a plan that repeated one path 3,000,000 times. Its flow update exceeded the limit on a message, so its neighbour withdrew the flows of all slices.

**Cause.** Only the planner of mode `budgeted` kept the limit of 16 paths per policy. No router checked it.

**Fix.** A router refuses a policy with more than [64 paths](path-limit-loses-throughput.md). Interim routings and the modes `lp` and `regularized` could exceed the limit with a large `paths_per_demand`, and now keep it.

**Cost.** With `paths_per_demand` above 63, an upgraded router can refuse those plans from a controller of 0.4.0.

**Test.** `test_invalid_plan_is_refused_whole` in `tests/router/test_core.py`.
