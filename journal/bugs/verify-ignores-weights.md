# `verify` did not compare a router's weights with its plan

**Found by** a model that audited the verdicts.

**Symptom.** A planted bug that gave all paths equal weights passed the durability check.

**Cause.** A router changes weights whenever it fits its budget, so only the segment lists were compared.

**Fix.** `PlanAccepted` has a digest of the plan's policies, and `PoliciesSelected` one of the table that the router
fits. They must be equal. An error inside the fit still shows only as overload or lost throughput.

**Cost.** Two digests and one record per plan.

**Test.** `test_a_router_that_ignores_its_plans_weights_is_detected`.
