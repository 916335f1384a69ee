# A drain did not count the loss of an expired frozen plan

**Found by.** A model that read the code, and one that tested the running cluster. In its case `operations/drain-in-fallback-ignores-frozen-plan`, 16% of all traffic was lost.

**Symptom.** In a script, a frozen slice was on its safe plans. A drain predicted no loss, but left the plan that its controller would renew with only a narrow path.

**Cause.** Routers reported an expired plan only to their controller.

**Fix.** `GetState` returns it while the slice is frozen, and the guard predicts its renewal. Where the controller would replace it, the safe plan stands for it.
Routers of 0.4.0 report no such plan. A plan of an unloaded deployment has no allowance, so only its connectivity is checked.

**Cost.** Two optional fields of `RouterState`, and twice as many predictions in that state.

**Test.** `test_drain_is_checked_for_the_renewal_of_an_expired_plan` and `test_router_reports_the_expired_plan_that_its_controller_then_renews`.
