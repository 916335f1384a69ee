# A router counted as up before its first start

A model that tested the running cluster found it. The baseline used the absent router, and `report` said 66.5% of central.

## Cause

No interruption was derived for the time before a log's first record.

## Fix

A first start after the start of cycle 0 ends an outage. If no other log shows that the router ran earlier, the outage began with cycle 0.

## Test

`test_a_router_is_down_until_its_first_start` in `tests/lab/verification/test_history.py`.
