# A controller's pause of under a cycle was missing from the history

**Found by** a model that tested the running cluster.

**Symptom.** A controller without a supervisor was paused for 52 s. Past states showed it as up, and `verify` failed the
throughput of its slice.

**Cause.** Missing heartbeats counted only if they spanned a cycle or a takeover, since a busy controller can miss some
too.

**Fix.** A controller logs `TimerDelayed` after a pause of 1 s or more in which it used under 10% of a CPU. One whose
last record is over 10 s old counts as down. `events` also no longer lists a fallback of a router that is down.

**Cost.** Four wake-ups of a controller per second.

**Test.** `test_a_controller_logs_a_pause_but_not_its_own_work`, `test_a_controllers_logged_pause_excludes_its_cycle`,
`test_a_controller_whose_heartbeats_have_stopped_is_down` and `test_a_router_that_is_down_does_not_fall_back`.
