# An undrained link attracted traffic to a router without policies

Found by a model that tested 0.6.0.

**Symptom.** Without a controller, the router dropped half of its site's traffic until its lease ended.

**Cause.** Only a router that had been drained itself waited for a plan. Any other was ready once link state gave it an exit.

**Fix.** Readiness depends on the plan in force: it needs a rate limit above 0, and a path that is usable under that plan's own drains. See [plans that attract traffic](../idle-plans.md).

**Test.** `test_an_undrained_router_attracts_traffic_only_with_a_plan_for_it`, and the case `sites/undrained-link-attracts-dropped-traffic`.
