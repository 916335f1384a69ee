# Past states used the old capacity during a migration

A model that tested the running cluster found it. `status --time` showed 243% for a link that a poll saw at 100%.

## Cause

The snapshot took its capacities from the deployment that most routers ran.

## Fix

It applies the same capacity changes as the report.

## Test

`test_a_past_state_has_the_higher_capacity_of_an_open_migration` in `tests/lab/verification/test_history.py`.
