# A `start` whose nodes all failed slowly never exited

**Found by** `test_a_second_start_changes_nothing`, which timed out once on a busy machine.

**Symptom.** A second cluster's `start`, whose ports were all taken, retried for good instead of exiting with status 3.

**Cause.** The supervisor looked for the failure of all nodes only until it first listed its processes.

**Fix.** That check is a task of its own, without a timeout.

**Test.** `test_a_supervisor_exits_if_its_nodes_fail_after_the_first_list`.
