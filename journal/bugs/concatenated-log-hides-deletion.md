# Concatenated segments hid a deletion

A model that tested the running cluster found it. `verify` reported three violations in the deleted cycles.

## Cause

Only the segments' file names showed a deletion.

## Fix

Each checkpoint names the time of the one before. For the first of a process, and in logs of release 0.4, over 10 s without a record before a checkpoint is a gap.

## Test

`test_a_deletion_between_concatenated_segments_is_a_gap` in `tests/lab/verification/test_history.py`.
