# Throughput was judged on a driver's mean traffic

**Found by** a model that tested the running cluster.

**Symptom.** `verify` printed "held, 100%" when routers admitted 55% of bursty traffic, and "violated" for bursts that
filled a link.

**Cause.** The evaluation replaced the logged rates by their mean in each traffic row. Means fit rate limits that the
bursts exceed.

**Fix.** Drivers are read at the same whole seconds, and the evaluation splits a row at each second in which a reading
differs.

**Cost.** With drivers, `report` solves the optimum for up to every second instead of every row. Bursts of under a
second are only sampled.

**Test.** `test_drivers_that_take_turns_lose_what_their_rate_limits_drop` and
`test_a_drivers_bursts_above_all_capacity_are_no_loss`.
