# `report` printed 0% for link loads that no driver measured

- **Found by:** a model that tested drivers on the running cluster.
- **Symptom:** `router counters` had "worst link 0.0%". Its difference from the replay was the replay's whole load, and the deliveries were "100.00% of the replay".
- **Cause:** Missing loads became 0, and missing deliveries the replay's, so that the replay alone decides the verdicts. The same sums were then reported as measurements.
- **Fix:** Each cycle records whether any router measured loads, and deliveries. Otherwise the keys of `measured`, and `measured_gbps`, are null. Unmeasured links have no difference. `geltrun_router_exhausted_shares` had the same mistake, and is now absent.
- **Test:** `test_what_no_driver_measures_is_unknown`, `test_the_offered_counter_omits_only_the_traffic_to_the_routers_site`.
