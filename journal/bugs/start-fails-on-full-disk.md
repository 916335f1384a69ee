# A full disk started no node

**Found by** a model that tested the running cluster.

**Symptom.** `start` exited with "No usable temporary directory found".

**Cause.** The fork server of `multiprocessing` keeps its socket in a temporary directory.

**Fix.** The supervisor's [own fork server](supervisor-dies-on-unwritable-stderr.md) uses a socket pair.
Neither it nor a node fails any more if `logs/` cannot be created.

**Test.** `test_node_starts_without_a_temporary_directory`.
