# A link between two dead routers was shown as up

A model that tested the running cluster found it.

## Cause

Neither end could withdraw its advertisement, and the poll believed the last ones.

## Fix

A poll marks as down the links of unreachable routers that no live link joins to a responding one. A region that is only cut off from the observer and from all other routers looks the same.

## Test

`test_a_poll_counts_the_traffic_and_links_of_adjacent_stopped_routers` in `tests/ops/inspection/test_view_agreement.py`.
