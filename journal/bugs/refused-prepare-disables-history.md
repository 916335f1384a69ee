# A refused migration made the logs unreadable

A model that tested the running cluster found it. After a refused `prepare` and an unrelated added circuit, every command that reads the logs exited with 2.

## Cause

The readers merged every deployment in `migration/`, including one that no router had loaded.

## Fix

They use only the deployments that a router's log names. While an unused one is there, that costs a pass over the record headers of the routers' logs.

## Test

`test_a_deployment_that_no_router_loaded_is_ignored` in `tests/lab/verification/test_history.py`.
