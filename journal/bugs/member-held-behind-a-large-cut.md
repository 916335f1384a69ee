# A router with a valid plan admitted nothing for 12 s behind a large cut

**Found by** the second reader of [the heal barrier](../heal-barrier.md), in the simulation, before any release had it.

**How it showed.** A region was revoked, returned and got plans. It was then cut off, and one of its routers restarted. That router admitted nothing for 12.5 s instead of 0.5 s.

**Cause.** A revoked router waits until its region is connected. The test was whether a generation in force lists it, which stays true for four cycles after it has joined that generation.

**Fix.** It must also not be a member.

**Test.** `test_a_router_that_has_joined_the_generation_since_does_not_wait_behind_a_large_cut` in `tests/router/test_restart_cost.py`.
