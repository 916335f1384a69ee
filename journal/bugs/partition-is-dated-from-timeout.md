# A partition was dated from its timeout

**Found by** a model that tested the running cluster.

**Symptom.** `events` dated partitions up to 6 s late, and `verify` once reported an overload that had not happened. 0.6.0 was right.

**Cause.** The reader joined `NeighbourLost` and `LinkStatusChanged` by equal times. Since the work on speed, a router reads its clock again between the two. Every test had written equal times by hand.

**Fix.** The reader joins them by their order in the log, which also repairs the logs that exist.

**Test.** `test_a_link_that_a_timeout_takes_down_fails_when_the_neighbour_was_last_heard`; `answers/partition-is-dated-from-timeout`.
