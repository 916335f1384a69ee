# A replayer kept the wrong clock of its start

**Found by.** An audit of the documented limits.

**How it showed.** A replayer that started on a wrong wall clock sent its routers the traffic and link signals of another time, or none, until its restart.

**Cause.** It ignores steps of its wall clock like every node, but had no peers to correct it.

**Fix.** Every 5 s it reads the clocks of up to five of its routers. If most have another time, it steps its clock and restarts its streams.

**Cost.** The new method `GetTime`. Routers of 0.4.0 lack it, and so correct nothing. The first version used `WatchStatus`, which also showed a replayer the link state, shares and boot nonce.

**Test.** `test_a_replayer_with_a_wrong_clock_takes_the_time_of_its_routers` in `tests/router/test_service.py`.
