# One empty router renewed every lease without telemetry

**Found by.** A model that tested the running cluster.

**How it showed.** A restarted controller without telemetry extended stale plans by three cycles, and sent the empty router a plan without allowance.

**Cause.** The interim rollout took the current cycle, and did not reduce the others' allowances.

**Fix.** Unless a first solve on current telemetry is pending, it keeps the end of the slice's leases. It makes room for the empty router as in a frozen slice.

**Cost.** None.

**Test.** `test_revoked_router_admits_traffic_without_telemetry_and_no_lease_is_renewed` in `tests/controller/test_last_routings.py`.
