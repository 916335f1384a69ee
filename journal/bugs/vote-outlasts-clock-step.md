# Two wrong clocks of five confirmed a wrong time

**Found by.** The random fault schedules (mixed seed 71061879).

**How it shows.** After a power loss, three routers ran 3.65 s ahead, although only two had wrong wall clocks.

**Cause.** By its trace, a right clock voted for a time that was 1.58 s ahead. That time then stepped by 2.07 s, which is within the tolerance, and kept its voters.

**Fix.** Every step discards the voters. A neighbour announces its voters only when they change, so the router keeps the last set of each, and counts again those of its new time.

**Test.** `test_a_vote_does_not_count_for_a_time_that_the_voter_would_not_tolerate` and the test after it, in `tests/router/test_clocks.py`.
