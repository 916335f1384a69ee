# The routings from before an outage stopped a router

**Found by** [fault schedules](../ten-thousand-schedules.md): inheritance seed 98300546.

**How it showed.** When links returned, a router that admitted traffic got a plan without any allowance.

**Cause.** The controller [restored](../returning-regions.md) an earlier result, in which that router had an empty routing. It compared only the slice's total gain with its total loss.

**Fix.** No result is restored that gives nothing to a router which has an allowance. **Cost:** that return waits for a solve.

**Test.** `test_routings_that_would_stop_a_router_are_not_restored`.
