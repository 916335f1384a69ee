# A revoked router admits nothing while no controller runs

**Found by.** An audit of the documented limits. **Open.**

**How it shows.** A router is down, its controller gives its allowance to the others and then fails, and the router returns. It admits nothing until the leases end, for up to four cycles.

**Cause.** Three promises of the brief conflict. The others keep their last plans, which hold the whole share. No link may be overloaded. So nothing is left for the returning router's plan.

**Options, by reasoning.** Reserving its safe allowance during every outage costs throughput in the common case, in which the controller runs. Members could shrink to their bridges when they hear of the return, but the router would have to wait until all of them have saved that, which is a second rollout protocol among the routers. A standby avoids the case.

**Attempt.** With the returning router put on its safe plan, the slice held 1.2 of an arc, against a share of 0.9.

A revoked router with a full disk is [another bug](revoked-router-with-full-disk.md).

**Test.** `test_revoked_router_that_returns_without_a_controller_admits_traffic` in `tests/controller/test_generations.py` is an expected failure.
