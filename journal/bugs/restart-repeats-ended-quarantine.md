# A restart repeated a quarantine that had ended

**Found by.** A model that tested the running cluster.

**How it showed.** During a controller's outage, each restart of a router that had once lost its disk cost another lease without traffic.

**Cause.** Only a request saved the quarantine.

**Fix.** The router saves it once its clock is set, also for an invalid marker, and retries a failed write.

**Cost.** One write.

**Test.** `test_a_restart_does_not_repeat_a_quarantine_that_has_ended` in `tests/router/test_recovery.py`.
