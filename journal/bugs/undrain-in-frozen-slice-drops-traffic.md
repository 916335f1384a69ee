# An undrain in a frozen slice dropped traffic

Found by a model that tested 0.6.0.

**Symptom.** The router took half of its site's traffic with the plan for its drain. The site admitted 61 of 80 Gbps until `unfreeze`.

**Cause.** The router waited for a new plan version, except in a freeze, and a renewal had a new version anyway.

**Fix.** The plan for a router that is out of service has rate limits of 0, and a router with such a plan is unready. See [plans that attract traffic](../idle-plans.md).

**Test.** `test_an_undrained_router_attracts_traffic_only_with_a_plan_for_it`, and the case `sites/undrain-in-frozen-slice-drops-traffic`.
