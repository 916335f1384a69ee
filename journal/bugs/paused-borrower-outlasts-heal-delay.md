# A paused borrower used a revoked loan across a heal

**Found by.** The random fault schedules (mixed seed 93000172).

**How it showed.** The slices' shares of an arc summed to 1.07 when its owner's links came up.

**Cause.** The owner had released a revocation while it was cut off. A heal waits 1 s for the routers behind it to hear of that, but the borrower was paused, and its neighbours' hold time was 12 s.
Also, a release during the wait got only the rest of it.

**Fix.** A router probes each neighbour that has not repeated a released revocation, as [after a member's failure](failure-behind-paused-router.md). A new release restarts the wait.
A first version probed at every revocation, and so cut off routers for which the owners were still waiting.
Waiting for the whole hold time was rejected by reasoning: one dead router would keep every returning one out for that long.

**Cost.** A neighbour that stalls for 0.5 s just then loses its links until it runs again. Routers that are short of CPU time are still not probed.

**Test.** `tests/router/shares/test_paused_borrower.py`.
