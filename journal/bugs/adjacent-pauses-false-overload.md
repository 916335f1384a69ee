# Routers that resumed together showed a false overload

A model that tested the running cluster found it. `verify` said 121.8% where the link's router had measured 100.0%.

## Cause

A pause ended at the router's first record, up to 6 ms before it withdrew its revoked rate limits, since a neighbour that was paused too had never taken its link down.

## Fix

Such a neighbour no longer counts, and a pause includes a withdrawal within 0.25 s of its end.

## Test

`test_routers_that_are_paused_together_are_all_out` in `tests/lab/verification/test_history.py`.
