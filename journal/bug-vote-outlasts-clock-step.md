# Two wrong clocks of five confirmed a wrong time

**Found by.** The random fault schedules (mixed seed 71061879). **Open, and no fix was attempted.**

**How it shows.** After a power loss, three routers ran 3.65 s ahead, although only two had wrong wall clocks.

**Cause.** By its trace, a right clock voted for a time that was 1.58 s ahead. That time then stepped by 2.07 s, which is within the tolerance, and kept its voters.

**A possible fix.** Discard the voters at such a step. The neighbours must then send theirs again, or the time may never be confirmed.

**Test.** The last test of `tests/router/test_clocks.py` is an expected failure.
