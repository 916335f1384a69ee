# Link readings differed from the replay in cycles with faults

**Found by** a model that ran the cluster on several machines.

**Symptom.** On real machines they differed by 12 to 56% of capacity in cycles with a truncated log, restarts, or
routers that were cut off from their replayers.

**Cause.** Those runs were not traced again. Two causes remained in the code. The replay gave routers without a replayer
the scenario's traffic. And it compared loads while it omitted a router whose records were lost, although the other
routers measured that traffic.

**Fix.** The replay uses the conditions that routers logged, and loads are compared only while every router is known. In
one run of 16 sites with kills, pauses and cuts, the largest difference was under 0.001% of capacity. So it was in a
later run of 9 sites with commands too.

**Test.** `test_readings_are_not_compared_while_a_router_is_unknown`.
