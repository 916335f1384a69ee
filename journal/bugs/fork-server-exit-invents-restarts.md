# The fork server's exit counted as every node's

**Found by** a model that tested the running cluster.

**Symptom.** `events` listed 27 router restarts where none took place, and the running nodes were no longer
supervised.

**Cause.** A child's sentinel was a pipe of the fork server, which closes when that exits.

**Fix.** The supervisor watches a socket that the node itself holds, and then its process. A lost fork server
is replaced at the next start. An attempt that finds the node's lock or port taken logs no fault.

**Test.** `test_exit_of_the_fork_server_is_no_exit_of_a_node`.
