# A router committed beside a slice that was not prepared

**Found by.** The [fault schedules](liveness-during-faults.md).

**How it showed.** In seed 9008907, every disk was lost or restored during a migration. One router returned later with the commit. Its neighbour applied it at once, and the shares summed to 180%.

**Cause.** A router waited for flooding only if its own slice skipped a step. The neighbour's slice was prepared, but the other slice was not.

**Fix.** A router waits unless a single step explains the changes of all slices.

The returning router itself cannot see that the others are behind, because a neighbour merges its records before it responds. So a response says how long its sender still waits, and a starting router waits as long. A router that was only cut off does not: it cannot tell that case from a neighbour that returns, and healthy routers must not stop for one.

**Cost.** 3 s without traffic in more cases of a missed step.

**Test.** `test_router_waits_after_missing_a_step_of_another_slice` and `test_returning_router_waits_with_the_neighbour_that_it_made_skip_a_step` in `tests/router/test_selection.py`.
