# A router committed beside a slice that was not prepared

**Found by.** The [fault schedules](../liveness-during-faults.md).

**How it showed.** In seed 9008907, every disk was lost or restored during a migration. One router returned later with the commit. Its neighbour applied it at once, and the shares summed to 180%.

**Cause.** A router waited for flooding only if its own slice skipped a step. The neighbour's slice was prepared, but the other slice was not.

**Fix.** A router waits unless a single step explains the changes of all slices.

The returning router itself cannot see that the others are behind, because a neighbour merges its records before it responds. So a response says how long its sender still waits, and a starting router waits as long.

A router that was only cut off must not stop. Instead, a neighbour that skips steps keeps the bundle to it down for the same 3 s. With that rule, a single router that catches up shares no link
with one that is behind, so it no longer waits. Its 3 s had pushed the return of its shares beyond the deadline of `floor` (mixed seed 71010122).

The routers that skipped the steps also stopped for 3 s (mixed seeds 71002222 and 71030693). They now act as if they were prepared, which fits the shares from before and after the steps.

Steps that finish the migration unloaded the deployment of their plans, so they stopped until their next plans (seed 81040336 with selected faults). They now unload it after the 3 s, and keep the plan within the safe allowance,
which the other routers of the slice leave. Keeping it loaded for the whole lease was rejected by reading: the other slices would refuse those routers' grants.

**Still open.** They still stop if the steps involve a third deployment, or remove bundles. They must all have lost their disks or been restored before.

**Cost.** 3 s without traffic in more cases of a missed step.

**Test.** `test_router_uses_the_smaller_share_after_missing_a_step_of_another_slice` and `test_returning_router_waits_with_the_neighbour_that_it_made_skip_a_step` in `tests/router/test_selection.py`, and the first tests of `tests/router/test_migration_faults.py`.
