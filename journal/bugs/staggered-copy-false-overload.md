# Logs copied 7 s apart showed an overload

A model that tested the running cluster found it. `verify` said 111.9% for a running cluster whose complete logs held.

## Cause

The cluster [counted as stopped](crashed-cluster-shown-healthy.md), so a log that ended up to 10 s early counted as complete.

## Fix

The supervisor's start record makes the end of each log an unknown interval again.

## Test

`test_a_cluster_that_was_started_again_has_not_stopped` in `tests/lab/verification/test_history.py`.
