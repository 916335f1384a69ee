# Two wrong clocks at a staggered first start split the network

**Found by.** A model that tested the running cluster. [Exchanging the votes](../electing-one-time.md) fixed it.

**How it shows.** Two of six routers start before cycle 0 with opposite clock errors, and the others at cycle 0. The network kept two times and admitted 3% of its traffic in 3 of 4 runs,
and in 1 of 3 before [the correction of a first start](one-wrong-clock-stops-loans.md).

**Cause.** A router tolerates a time within 2.125 s of its own, so two times that are further apart can both be confirmed. A confirmed clock never steps back.

**Test.** The case of this name and `tests/router/test_clock_votes.py`.
