# A log that lost events was marked complete

**Found by** a model that read an earlier fix.

**Symptom.** A node that was killed while its disk stalled or was full lost its queued events, and `verify`
saw no gap.

**Cause.** The supervisor appended `ProcessExited` after every exit. That was right only while nodes wrote
their events synchronously.

**Fix.** The node keeps an eventfd set while its queue and buffer are empty, and the supervisor appends the
record only if it was set at the exit. It starts clear, so a failed start cannot vouch for the process before
it.

**Cost.** Two system calls per batch of events. A kill between an event and its write gives a short unknown
interval.

**Test.** `test_log_is_not_marked_complete_if_events_were_lost`, and
`test_completion_flag_is_set_only_while_every_event_is_written`.
