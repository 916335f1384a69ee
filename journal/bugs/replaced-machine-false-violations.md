# A replaced machine's missing log caused violations

A model that tested the running cluster found it. `verify` said 81.9% of central for cycles that had delivered everything.

## Cause

The router counted as up without policies until its new log began.

## Fix

If a controller logged its acknowledgments or a neighbour heard it, that time is unknown. A controller whose plans routers accepted is not down either.

The test found a second fault. Beside a controller's outage, unknown traffic was compared with the baseline of all slices, and not of those being judged.

## Test

`test_a_router_whose_log_was_lost_is_unknown_until_it_failed` in `tests/lab/verification/test_history.py`.
