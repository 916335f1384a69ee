# An observer's status streams took a router's links down

**Found by** a model that tested 0.6.0.

**Symptom.** Beside 1,000 `WatchStatus` streams, harmless drains caused 462 link changes.

**Cause.** One event woke every stream in the same pass of the event loop, and each encoded its own response.
Only requests were paced.

**Fix.** Every resumption of a method waits for its caller's [budget of CPU time](../caller-limits.md). A stream
that has waited sends the newest status. `ReadFile`, whose responses are the largest, serves two calls per caller at
once, and reads the inventory in a thread.

**Test.** `test_streams_that_wake_together_delay_no_other_caller`; the case `limits/status-streams-take-links-down`.
