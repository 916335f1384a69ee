# A router that was revoked without telemetry stayed empty

**Found by.** A model that tested the running cluster.

**How it showed.** With its slice on the safe plans, a router that was down for 6 s admitted nothing for almost four cycles.

**Cause.** Interim plans were built only before a controller's first result, and its last result had expired.

**Fix.** They are built whenever there is no unexpired result. If no lease runs, only the empty routers get one.

**Cost.** That router forwards by candidate paths for one lease, instead of by its safe plan.

**Test.** `test_revoked_router_admits_traffic_without_telemetry_and_no_lease_is_renewed` in `tests/controller/test_last_routings.py`.
