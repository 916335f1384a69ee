# Past states lacked a leader after a contested election, and a controller beside cut-off routers

**Found by** a model that compared past states with polls.

**Symptom.** In one run of 14 minutes, a slice had no leader for 12 s in which one planned. Another slice's controllers
were unreachable for 16 s in which both answered polls.

**Cause.** The last instance to campaign counted as the leader, even if it lost. And a cycle without an acknowledgment
marked every instance as unreachable, although only the slice's one router was cut off.

**Fix.** A campaign without an acknowledged plan is no term if the instance steps down, or if routers go on
acknowledging the other instance's plans. In an inferred partition, only an instance that also lacked reads is
unreachable. The comparison now covers every second with stable polls, not one in twelve, and runs again without the
older log segments.

**Test.** `test_a_lost_election_does_not_replace_the_leader`,
`test_a_controller_that_lacks_only_its_routers_is_reachable`, and `tests/cases/audit/checker/check_history.py`.
