# `shadow` took no samples from `migrate prepare` on

A model that tested 0.6.0 found it. The advised restart did not help.

## Cause

A snapshot has the added routers as soon as they are prepared.

## Fix

The check uses the deployment in force, and ignores routers beyond it.

## Test

`test_a_restart_runs_and_measures_an_added_site` in `tests/shadow/test_shadow_command.py`.
