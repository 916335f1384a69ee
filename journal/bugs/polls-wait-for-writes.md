# A slow disk delayed the leader's heartbeats

**Found by.** A model that [tested the running cluster](../testing/classes-and-standbys-under-faults.md).

**How it showed.** With 1 s per `fsync` on every router, a standby replaced a healthy leader.

**Cause.** A poll waited in the router's queue behind a write, and then for the log's `fsync`. Its timeout is 1 s.

**Fix.** A poll changes nothing durable, so it waits for neither. The run with slow disks was not repeated, and the simulation did not show the takeover.

**Cost.** None.

**Test.** `test_a_stalled_write_delays_no_poll` in `tests/router/test_service.py`.
