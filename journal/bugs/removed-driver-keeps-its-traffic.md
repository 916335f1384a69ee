# A router that restarted without its driver kept that driver's traffic

**Found by** a model that tested the running cluster.

**Symptom.** 126 of 200 Gbps was "held, 100%", and the past state had 10 Gbps.

**Cause.** One `DriverStarted` marked the router's whole log. A driver that was unreadable at its end also stayed
unknown for good, and a gap in the log brought the scenario's link failures back.

**Fix.** Every reader uses the same periods, from a start with a driver until a start with the emulated data plane.

**Test.** `test_a_router_that_restarts_without_its_driver_has_the_scenarios_traffic`,
`test_a_gap_in_a_drivers_log_applies_no_scheduled_failure`, and the case of this name.
