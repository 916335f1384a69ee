# A deleted working directory stopped a machine's nodes

**Found by** a model that tested the running cluster.

**Symptom.** After the directory in which `start` ran was deleted, the next restart of one node ended all.

**Cause.** `multiprocessing` calls `os.getcwd` for each child.

**Fix.** The supervisor's [own fork server](supervisor-dies-on-unwritable-stderr.md) does not.

**Test.** `test_restart_needs_no_standard_streams_or_working_directory`.
