# A drain predicted a stopped frozen router on its safe plan

**Found by.** A model that tested the running cluster.

**Symptom.** The drain predicted no loss, and 84% was delivered once the router had returned to its frozen plan.

**Cause.** The guard read plans only from routers.

**Fix.** It asks the slice's leader for the plan, with the new call `GetFrozenPlans`. If the leader has restarted since or is down, no running node has that plan.
All of the router's traffic then counts as lost wherever a bundle or a share shrinks. Replacing such a plan in the controller was rejected: it breaks the freeze,
and a router that returns within its lease can keep the plan anyway.

**Cost.** In that state, such a command needs the router, an `unfreeze` or `--force`.

**Test.** `test_drain_is_checked_for_the_renewal_of_an_expired_plan`, the test after it, and the case `operations/drain-misjudges-stopped-frozen-router`.
