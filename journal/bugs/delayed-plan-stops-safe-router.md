# A delayed plan stopped a router that had fallen back

**Found by.** The random fault schedules (mixed seed 93002691).

**How it showed.** A router that had lost its store fell back to its safe plan. It then accepted a plan that was 39 s late, and admitted nothing.

**Cause.** A rollout's first phase can grant such a router nothing. That plan's lease outlasts the previous one, so it replaced the safe plan if it arrived after the fallback.

**Fix.** A router refuses a plan of an earlier cycle whose bridge has begun, unless it is empty. Such a plan holds the minimum of its own and the safe allowance, so it can only
be worse than the safe plan. A first-phase plan keeps the slice's old bridge time, which precedes every router's fallback. A plan with a later bridge time is no danger:
the controller then reserves the router's safe allowance, and grants as much of it as the plan uses. A refusal releases no reservation, so it is always safe.

**Rejected.** Refusing every plan after its cycle. A controller without telemetry repairs link failures with plans of its last estimate's cycle, and gives such plans to empty routers.

**Test.** `tests/router/test_delayed_plan.py`.
