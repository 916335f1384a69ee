# A replaced leader announced a generation that its members had left

**Found by** [fault schedules](../ten-thousand-schedules.md): mixed seed 99103963.

**How it showed.** Two healthy routers became `empty` a second after their new leader's plans.

**Cause.** The old leader had lost all routers between their joining its generation and its announcement. After 13 s it regained the one router that the new leader had not fenced. That router refused the late announcement,
but its reply gave the next one a new deadline. The others had left the generation with their new plans, and so were revoked by it.

**Fix.** If no member has stored a generation, and one still lacks it 6 s after the last joined, the instance forgets it and campaigns again.
Requiring a recent report of every member was rejected on paper: in a large slice on scarce CPUs, some report is always older than 3 s.

**Test.** `test_a_replaced_leader_does_not_repeat_an_announcement_that_no_member_has_received`.
