# A controller's log that was copied early shows a kill

**Found by.** A model that read the code.

**Symptom.** If the log ends over 10 s before the routers' logs, and they accepted no plan after that, its controller counts as killed.

**Cause.** A copy and a kill leave the same records.

**A failed attempt.** Counting the silence only after a whole cycle passes the expected failure, but then `test_a_controller_whose_heartbeats_have_stopped_is_down`
fails: a real kill in the last cycle is missed. Routers would have to log every instance's polls, which is a new record and was not tried.

**Fix.** [The silence is unknown](../verdicts-from-recorded-facts.md) unless another record explains it.

**Test.** `test_a_controller_whose_log_was_copied_early_is_not_down`.
