# A freeze was confirmed beside a second leader

Found by a model that tested 0.6.0.

**Symptom.** In a partition, a standby led the routers on the far side. `freeze` exited with 0, and the standby went on changing their paths.

**Cause.** One leader's report sufficed. The command looked for routers without the record only if no leader responded.

**Fix.** No responding leader may contradict the command. If any router of the slice may lack the record, every instance must report it, standbys too. `unfreeze` has the same rule.

**Cost.** Beside both a stopped router and a stopped standby, the command is recorded but exits with 3, since that looks like a partition.

**Test.** `test_freeze_needs_each_instance_that_could_lead_routers_without_the_command`, and the case `operations/freeze-confirmed-beside-second-leader`.
