# A link that was down and drained was listed only as down

A model that tested the running cluster found it.

## Cause

A member had one state.

## Fix

`is_drained` stands beside the state, and the page lists both.

## Test

`test_a_link_that_is_down_and_drained_is_listed_as_both` in `tests/ops/inspection/test_view_agreement.py`.
