# A repeated `freeze` reset the plan's age in a live `status`

A model that tested the running cluster found it.

## Cause

The age came from the record's version, which every command must renew to keep its place in the order.

## Fix

A repeated freeze stores the slice's time frozen so far in the version's `step`, which release 0.4.0 floods and ignores.

## Test

`test_a_repeated_freeze_keeps_the_age_of_the_plan` in `tests/ops/inspection/test_view_agreement.py`.
