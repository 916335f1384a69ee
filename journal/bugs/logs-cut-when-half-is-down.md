# The logs ended five cycles after half of the nodes did

A model that tested the running cluster found it. `verify` and `events` silently omitted the surviving machine's last 31 s.

## Cause

The end was capped by the median of the logs' last times, so that one wrong clock could not add years of cycles.

## Fix

The cap remains, but a process with a credible clock extends it. A node clock counts elapsed time, so it is credible if the process started within the cap, or accepted a plan.

## Test

`test_the_logs_end_with_their_last_survivor` in `tests/lab/verification/test_history.py`.
