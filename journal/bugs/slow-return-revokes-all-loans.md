# A slow return of a region revoked all loans

**Found by.** Traces of a region's return on 10 cores, with `backbone` and with 300 routers of `fleet`.

**How it showed.** One returned router revoked the loans 3 s after the links had converged, or 14 s after its start. No slice could borrow for over 20 s.

**Cause.** The floor's timeouts ran while the router's links were held down. They also took a delay of 3 s for lost share messages, unless the router's own timers were late. In a large return it is the others that are late.

**Fix.** The timeouts count from the release of the links. They are four times as long if at least 16 routers have restarted or healed together. The relay's request is deferred by further starts under overload too.

The first fix covered only the smaller side of a heal, and one run still revoked 5 s after a heal. The smaller side's cut also puts the larger side on the floor, so that side now waits as long.
That cause is by reading and by the test; the run was not repeated.

**Cost.** If share messages really are lost, such a group stays on the floor for 6 to 14 s instead of 1.5 to 3 s, and for up to 24 s while routers keep starting.

**Test.** `test_a_group_that_restarts_without_share_messages_revokes_later`, `test_the_majority_revokes_later_too_when_a_group_heals` and `test_the_floors_timeouts_count_from_the_release_of_a_returning_groups_links`.
