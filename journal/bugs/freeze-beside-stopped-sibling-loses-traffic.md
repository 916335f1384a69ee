# A freeze beside a stopped sibling lost traffic after that router's return

Found by a model that tested the check of [every freeze](../checking-every-freeze.md).

**Symptom.** The freeze predicted no loss. After its return the router admitted 31 to 34 of 45 Gbps until `unfreeze`, in 10 of 16 runs.

**Cause.** The controller's last routing for a stopped router can be a poor one, presumably computed while its links went down one by one. The guard missed that twice:

- Its search assumed that a router's return only adds capacity, so the state with the router down bounded the one with it up. But the return moves traffic from a sibling to that routing.
- It gave the router the routing's whole allowance, although its sibling had taken that over. The controller divides the share anew at the return.

**Fix.** The search decides each stopped router of the slice that has a sibling both ways. The model reduces the allowances with the controller's own function.
In four runs, the two refused freezes predicted 3.2 and 3.5% and lost 3.3% when forced. The two accepted ones lost nothing.

Our first model gave the returning router its safe allowance on overbooked arcs, as the controller does for one without a lease. It still accepted 7 harmful freezes in 9 runs, since the router had returned with its lease. The lower of both allowances predicted 66 Gbps where the cores admitted 100. The model now assumes the lease; a return without one is not modelled.

**Cost.** Each such router doubles the search, so a freeze beside over six of them in its own slice needs `--force`.
Giving the returning router an idle plan would avoid both the loss and the refusal. That was not tried.

**Tests.** `test_freeze_is_refused_if_a_stopped_router_would_return_to_a_plan_for_a_failure`, `test_a_router_that_returns_in_a_freeze_is_predicted_within_the_share_of_its_slice`, and the case `operations/freeze-beside-stopped-sibling-loses-traffic`.
