# A minority stayed on the floor for 14 s beside single stopped routers

**Found by.** The random fault schedules (mixed seed 41001497 on 0.4.0).

**How it showed.** Two of four routers had restarted, and the other two were down. The first two stayed on the floor of their shares.

**Cause.** A release waits until routers behind a cut know of it. That takes 14 s for a region and 2 s for a single router, but the short time came only from the mark of isolation,
which needs a majority.

**Fix.** The wait uses the size of the region, as the mark does. A single router reads the revocation from the first neighbour that returns.

**Cost.** None.

**Test.** `tests/router/shares/test_isolation.py`.
