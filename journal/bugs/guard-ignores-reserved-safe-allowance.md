# The guard gave away the safe allowance of a router that takes no plans

**Found by** the [random sequences of commands](../command-sequences.md), seed 1078.

**How it showed.** The drain of a router with a full disk predicted no loss of interactive traffic, and lost 3% of it.

**Cause.** The controller keeps that router's safe allowance reserved, even when it is drained. The guard routed the slice's other routers in the whole share.

**Fix.** It routes them in the rest, and leaves that router's traffic out of their solve.

**Test.** `test_guard_reserves_the_safe_allowance_of_a_router_that_takes_no_plans`.
