# A controller was shown as cut off while its routers were down

**Found by** the comparison of past states with live polls.

**Symptom.** With the only router of a slice paused, the past state had the controller as `unreachable`. The live poll
had it as `up`.

**Cause.** A cycle in which a controller reached no router counted as its partition.

**Fix.** It does not if every router of the slice was down in that cycle.

**Test.** `test_a_controller_without_running_routers_is_not_cut_off` and
`test_past_states_equal_the_polls_of_their_time`.
