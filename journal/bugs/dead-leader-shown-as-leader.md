# A dead leader stayed leader in past states

A model that tested the running cluster found it. `events` listed a takeover, but no fault.

## Cause

Inactivity was inferred from the merged log of a slice's instances.

## Fix

Each instance's heartbeats show its own outages.

## Test

`test_a_standbys_records_do_not_hide_its_dead_leader` in `tests/lab/verification/test_history.py`.
