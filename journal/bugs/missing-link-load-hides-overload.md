# One load of NaN hid every measured overload

**Found by** a model that tested the running cluster.

**Symptom.** `verify` said "held, worst link 75%" while another router measured 150%.

**Cause.** NaN propagated through the maximum over all routers. Infinite loads, drops and capacities did the same.

**Fix.** Each value that is not finite is omitted alone, and a capacity keeps its last value. Treating the whole router
as unknown would have removed its traffic from the replay. Only offered rates that are not finite do that. The router
warns once.

**Test.** `test_a_missing_load_hides_no_other_measurement`, `test_a_missing_capacity_is_no_failure_and_hides_none`,
`test_a_driver_without_finite_offered_rates_is_unreadable`, and the case of this name.
