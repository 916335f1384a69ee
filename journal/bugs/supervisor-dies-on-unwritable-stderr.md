# An unwritable standard error stopped a machine's nodes

**Found by** a model that tested the running cluster.

**Symptom.** With standard error on a full disk, a closed pipe or a closed terminal, one controller's exit
ended the supervisor and every router of its machine.

**Cause.** `multiprocessing` flushes the standard streams at each start, and any exception in a restart ended
the task group of all nodes.

**Fix.** Each node has a task that logs any exception and retries. The supervisor has its own fork server,
which needs only a socket pair. It logs in a thread, and does its file accesses in threads, so a blocked pipe
or disk delays no other node. Keeping `multiprocessing` was considered: it also needs a working and a
temporary directory, and each would have needed a workaround.

**Cost.** About 100 lines that a library provided.

**Test.** `test_restart_needs_no_standard_streams_or_working_directory`.
