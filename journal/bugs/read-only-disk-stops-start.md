# A read-only disk stopped a node's start

**Found by** a model that tested the running cluster.

**Symptom.** A router exited with "Read-only file system" instead of resuming its plan.

**Cause.** The lock file was opened for appending. So were a supervised node's `node.log` and a replayer's
`reads`.

**Fix.** A lock on such a disk is taken on the file opened for reading. The log goes to standard error, and
a replayer no longer records its reads. A node that never ran there has no lock file, and does not start.

**Remaining.** In two runs on a starved core the router started but admitted nothing. Its log shows that the controller had begun
a new generation meanwhile, which a router cannot join without a write. Three later runs resumed the plan.

**Test.** `test_node_starts_with_a_read_only_data_directory`, and
`test_unwritable_node_log_is_replaced_by_standard_error`.
