# A missing and an unresponsive router left the others no share

**Found by.** The random fault schedules (mixed seed 71000383).

**How it showed.** After a controller's restart, a healthy router got a plan without any allowance.

**Cause.** While a report is missing, the usable share is the least of any cycle. The planner got that minus the most that an unresponsive router could hold, which left nothing.
A rollout would have let each router keep its bridge, but never grants more than the planner's target.

**Fix.** The planner gets at least the sum of those bridges.

**Cost.** None.

**Test.** `test_router_keeps_its_bridge_beside_a_missing_and_an_unresponsive_router` in `tests/controller/test_reservations.py`.
