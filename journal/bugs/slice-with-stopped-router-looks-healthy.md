# A slice that lost half of its traffic with a paused router showed the lowest loss

A model that tested the running cluster found it.

## Cause

A slice's row had only the traffic that rate limits refused.

## Fix

`lost_gbps` adds the drops in transit and the traffic of unreachable routers. The page shows it, and warns above 5%.

## Test

`test_a_slice_loses_the_traffic_of_its_stopped_router` in `tests/ops/inspection/test_view_agreement.py`.
