# Two short restarts appeared as one outage of 329 cycles

A model that tested the running cluster found it. Past states showed a healthy router as down.

## Cause

A supervisor's fault ended at the nearest start in the router's log, also across deleted records.

## Fix

With a gap in between, the supervisor's own end counts. Likewise, a link's return or a migration step that only a checkpoint shows may be anywhere in the gap.

## Test

`test_a_restart_whose_record_was_deleted_does_not_last_until_the_next` in `tests/lab/verification/test_history.py`.
