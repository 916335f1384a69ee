# A controller's pause outlasted its supervisor

A model that tested the running cluster found it. After a paused controller's machine was restarted, its slice's throughput was never judged again.

## Cause

Only the supervisor that logged a fault's start could end it. The same held for a router that resumed, a partition and a rogue period.

## Fix

A pause ends at the node's next record, a partition at the next start of its supervisor, and a rogue period when the scenario ends it.

## Test

`test_a_pause_ends_without_its_supervisor` and `test_a_scheduled_fault_ends_without_its_supervisor` in `tests/lab/verification/test_history.py`.
