# A live `status` omitted the traffic of a router that was down

A model that tested the running cluster found it.

## Cause

Only the page and past states looked that traffic up.

## Fix

`OfferedTraffic` serves all three. It reads one segment of that router's log, so `status` stays fast. Without that log the traffic stays unknown, since the router may have a driver.

## Test

`test_a_poll_counts_the_traffic_and_links_of_adjacent_stopped_routers` in `tests/ops/inspection/test_view_agreement.py`.
