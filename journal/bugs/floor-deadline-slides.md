# Each change of link state deferred the end of the floor

**Found by.** Fault schedules 81000371 and 96002657, traced by a model.

**How it showed.** A slice restarted while share messages were slow or lost, and a link healed 1 to 3 s later. Its routers sent 3% of their shares for over 5 s, and up to 14 s beside a flapping link.

**Cause.** The loan revocation followed the last change of link state or of the resets by 3 s. Two earlier steps, the flooded request and the test for a stall, were deferred too. A return causes such changes itself.

**Fix.** The revocation is due 3 s after the floor's start, and the request at most 2.5 s after it. An overloaded router, and one of a group of 16, wait as before.

## What it costs

The deferral was kept because a revocation ends all loans for 20 s. Nobody had counted them.

    uv run python -m experiments.shares.floor_deadline

That has 12 routers on sparse networks, and four seeds per row. A cell has the runs with a revocation, and the longest time that a router spent on the floor.

| Returns | Share messages | Before | Only the revocation is fixed | **All three steps** | Also across a new floor |
| --- | --- | --- | --- | --- | --- |
| Rolling restart, one per second | 20 ms | 0; 0.75 s | 0; 0.75 s | 0; 0.75 s | 0; 0.75 s |
| | 400 ms | 1; 7.75 s | 1; 3.75 s | 1; 3.75 s | 1; 3.75 s |
| | lost | 4; 12.75 s | 4; 7.25 s | 3; 3.75 s | 3; 3.75 s |
| A region of five | 20 ms | 0; 3.25 s | 0; 3.25 s | 0; 3.25 s | 0; 3.25 s |
| | 400 ms | 1; 5 s | 1; 4 s | 1; 4 s | 1; 3.75 s |
| | lost | 1; 5.75 s | 1; 5.75 s | 1; 5.75 s | 0; 4 s |
| All, 0.4 s apart | 20 ms | 0; 4.5 s | 0; 4.5 s | 0; 4.5 s | **3**; 4.25 s |
| | 400 ms | 4; 7.5 s | 4; 7.5 s | 4; 7.5 s | 4; 5.25 s |
| All, 1.2 s apart | 20 ms | 0; 9.75 s | 0; 9.75 s | 0; 9.75 s | **3**; 8.5 s |
| | 400 ms | 4; 13.75 s | 4; 13.75 s | 4; 13.75 s | 4; 11.25 s |

The chosen rule added no revocation in 48 runs. With 36 routers and delays of 100 ms, nine runs were identical before and after, without any revocation.
A revocation also needs a flooded copy that lacks the grants, so an earlier deadline alone does not cause one.

The last column keeps the deadline when further routers become reachable, which starts a new floor on their arcs. It revoked in six of eight starts of a healthy network, to save about 1 s, and was rejected.
A clock step still restarts the deadline, because it replaces the share agent.

**Test.** `test_the_floor_ends_within_the_deadline_after_a_late_heal` and `test_the_floor_ends_within_the_deadline_beside_a_flapping_link`.
