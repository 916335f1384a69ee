# A router committed beside a slice that was not prepared

**Found by.** The [fault schedules](liveness-during-faults.md).

**How it showed.** In seed 9008907, every disk was lost or restored during a migration. One router returned later with the commit. Its neighbour applied it at once, and the shares summed to 180%.

**Cause.** A router waited for flooding only if its own slice skipped a step. The neighbour's slice was prepared, but the other slice was not.

**Fix.** A router waits unless a single step explains the changes of all slices.

The returning router itself cannot see that the others are behind, because a neighbour merges its records before it responds. With an intact store it can admit traffic for the one flooding time in which they catch up. That needs every other copy of two steps to be lost, and is still open.

**Cost.** 3 s without traffic in more cases of a missed step.

**Test.** `test_router_waits_after_missing_a_step_of_another_slice` in `tests/router/test_selection.py`.
