# `events` invented a link failure beside a stopped router

A model that tested the fixes after 0.6.0 found it. A router was paused, its neighbour was killed, and the first resumed. `events` then listed their link as down without an end.

## Cause

The log of the killed router ends with the link down, because of the pause. So both ends seemed to have lost it.

## Fix

No link failure is inferred for a period that an outage of one end covers completely.

## Test

`test_a_router_that_stops_during_its_neighbours_pause_shows_no_link_failure` in `tests/ops/inspection/test_incidents.py`.
