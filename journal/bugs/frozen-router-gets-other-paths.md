# A revoked router of a frozen slice got other paths

**Found by.** A model that tested the running cluster.

**How it showed.** A router was down while its leader was replaced. It returned with the frozen plan in its store, and was sent the deployment's candidate paths.

**Cause.** A router withheld its plan after any quarantine, and the controller ignored the plan of an `empty` router. Only a restored plan needs that.

**Fix.** The record notes whether its plan was loaded with an invalid marker, and only then is the plan withheld. The reported allowance is only a target: the router still holds nothing until it is granted one.

**Cost.** None.

**Test.** `test_revoked_router_returns_to_its_frozen_plan_under_a_new_leader` in `tests/controller/test_last_routings.py`.
