# Past states had no leader after a cut-off leader returned

**Found by** the comparison of past states with live polls.

**Symptom.** For five minutes after a partition healed, past states showed no leader of a slice that had one.

**Cause.** The cut-off leader never logged that it was replaced, and so logged no change when it won its routers back.
The history kept it a standby since the other instance's takeover.

**Fix.** An instance also becomes the leader, and `events` lists a takeover, when a router acknowledges its plan with
the slice's highest election ID. A first attempt used the latest acknowledgment, and alternated between the two sides of
a partition.

**Test.** `test_a_cut_off_leader_can_lead_again`.
