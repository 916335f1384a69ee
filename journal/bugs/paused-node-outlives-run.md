# A node that was paused at its start outlived `run`

**Found by** a model that tested the running cluster.

**Symptom.** Routers that restarted during a scheduled pause remained as stopped processes.

**Cause.** The supervisor paused them before they had joined the watchdog's process group.

**Fix.** A child joins the group before it sends its process ID.

**Test.** `test_node_that_is_paused_at_its_start_ends_with_a_local_run`.
