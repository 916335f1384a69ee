# Past states had no leader after a cut-off leader returned

**Found by** the comparison of past states with live polls.

**Symptom.** For five minutes after a partition healed, past states showed no leader of a slice that had one.

**Cause.** The cut-off leader never logged that it was replaced, and so logged no change when it won its routers back.
The history kept it a standby since the other instance's takeover.

**Fix.** Of the instances that consider themselves leaders, the one with the latest takeover or acknowledged plan leads.
`events` lists its first plan of a new election as a takeover.

**Test.** `test_a_cut_off_leader_can_lead_again`.
