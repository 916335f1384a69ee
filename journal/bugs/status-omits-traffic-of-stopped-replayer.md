# `status` omitted the traffic that a stopped replayer had not moved

A model that tested the fixes after 0.6.0 found it. With a replayer and then a router killed, a poll showed 315 Gbps offered and none lost. The logs showed 360 and 45.

## Cause

A poll assumed that the traffic of a router without links has moved to its sibling. On the emulator only the replayer moves it.

## Fix

While the replayer does not respond, its log says at which routers the traffic enters.

## Test

`test_traffic_that_a_stopped_replayer_has_not_moved_is_lost` in `tests/ops/inspection/test_several_routers.py`.
