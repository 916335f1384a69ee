# One node that could not start blocked its machine

**Found by** a model that tested the running cluster.

**Symptom.** With one node's volume unmounted, its port taken or its key missing, `start` started no node.

**Cause.** The command locked and checked all nodes first, and the first exception ended it.

**Fix.** Each node's task takes its own lock, and retries. `start` exits only if every node fails. It also no
longer gives up for one node before cycle 0, when the other routers would miss their first start. `run` and
`shadow` still do.

**Cost.** A mistake in one node's files shows on standard error, but not in the exit status.

**Test.** `test_node_that_cannot_start_blocks_no_other`.
