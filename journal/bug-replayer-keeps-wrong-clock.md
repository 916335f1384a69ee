# A replayer kept the wrong clock of its start

**Found by.** An audit of the documented limits.

**How it showed.** A replayer that started on a wrong wall clock sent its routers the traffic and link signals of another time, or none, until its restart.

**Cause.** It ignores steps of its wall clock like every node, but had no peers to correct it.

**Fix.** Every 5 s it reads the status of up to five of its routers. If most have another time, it steps its clock and restarts its streams.

**Cost.** A replayer may now call `WatchStatus` on its slice's routers. Routers of 0.4.0 refuse that, and so correct nothing.

**Test.** `test_a_replayer_with_a_wrong_clock_takes_the_time_of_its_routers` in `tests/router/test_service.py`.
