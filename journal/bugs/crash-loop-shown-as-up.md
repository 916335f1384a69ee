# A router that could not start counted as up

A model that tested the running cluster found it. `verify` said that it kept a plan past its lease.

## Cause

The supervisor logs a fault's end at each retry, and the reader kept that end if no start followed.

## Fix

An outage lasts until the node logs a start, and the retries before that are one outage. A router that logs its start and then exits is still listed once per retry.

## Test

`test_failed_starts_are_one_outage` in `tests/lab/verification/test_history.py`.
