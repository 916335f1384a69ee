# A restored store brought an ended drain back into the logs

A model that tested the running cluster found it. Past states showed a drain and a freeze that live `status` did not.

## Cause

The flags that a router loaded from its store counted as a new command.

## Fix

They count only if every router then knows the same.

## Test

`test_an_ended_drain_returns_only_with_every_store` in `tests/lab/verification/test_history.py`.
