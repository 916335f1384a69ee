# A copy of the logs could show a running cluster as stopped

**Found by** a model that read the changed checks.

**Symptom.** Nodes that outlived their supervisors were overlooked if the supervisors' logs were copied last.

**Cause.** A node's log was read only if its file was newer than theirs.

**Fix.** It is also read if its file is newer than the logged stop.

**Test.** `test_a_copy_of_the_logs_shows_a_node_that_outlived_the_supervisors`.
