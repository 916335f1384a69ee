# A pause that no neighbour could see was ignored

A model that tested the running cluster found it. `verify` said 116.9% where the link's router had measured 100.0%.

## Cause

A pause was inferred only from a neighbour's timeout.

## Fix

A delay of over 3 s without records suffices if every neighbour was stopped or disconnected. Beside a running neighbour it does not, since that router was only short of CPU time.

## Test

`test_routers_that_are_paused_together_are_all_out` in `tests/lab/verification/test_history.py`.
