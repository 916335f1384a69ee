# On four cores an overload outlasted its cause

**Found by** `experiments.recovery_at_limits`, on `backbone` with classes and standbys, in one of two runs of 28551a09.

**How it showed.** Twice the load lasted for 30 s. The three cycles after it carried 84, 88 and 87% of the optimum, and the run ended before any recovery.

**Cause.** Starved routers let grants lapse and missed heartbeats, so shares and leaders kept changing. Only a leader that was sending plans waited for its routers. Standbys and campaigning instances solved for every change, at a higher priority than the routers: 200 solves in 30 s that nobody could install.
Routers that had missed the response timeout did not count as busy either. Each late poll or new campaign also opened a further connection; 4,552 calls missed their deadline in the run.

**Fix.** A standby whose polls are mostly late, and a campaign that has waited over 2 s for most routers, start only the cycle's solve. Unresponsive routers count as busy. A router has [one open poll and one other request](heal-with-two-leaders-violates-throughput.md).

**Test.** `test_a_standby_follows_failures_only_while_the_routers_reply_in_time` and `test_no_solves_run_beside_a_campaign_that_waits_for_slow_writes`. [The runs](../recovery-at-the-limits.md#a-minute-after-a-hard-fault) are too few to show that no collapse remains.
