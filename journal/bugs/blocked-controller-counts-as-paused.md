# A controller that blocked its own event loop counted as paused

**Found by** a model that read the changed checks.

**Symptom.** Its slice's throughput was not judged in that cycle.

**Cause.** The event loop measured the pauses, and a blocking call uses no CPU either.

**Fix.** A thread measures them. A controller that logs nothing for a whole cycle still counts as down, as it does in a
poll.

**Cost.** One thread per controller.

**Test.** `test_a_controller_logs_a_pause_but_not_its_own_blocking_call`.
