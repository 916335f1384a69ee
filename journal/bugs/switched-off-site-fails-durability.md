# A plan of an unloaded deployment failed durability

A model that tested the running cluster found it. A router that was off during a migration, or was restored from before one, "forwarded on other paths".

## Cause

Such a router holds no policies, although its lease state is still `plan`.

## Fix

After a migration step or a restore, and until the next plan, a state that admits nothing is not compared with the plan's paths.
That missed a router whose cached selection the command had written while it was down, since it logged no step. It now logs one at its start.

## Test

`test_a_plan_of_an_unloaded_deployment_gives_no_policies` in `tests/lab/verification/test_checks.py`, and
`test_start_on_a_cached_selection_without_the_plans_deployment_is_logged` in `tests/router/test_selection.py`.
