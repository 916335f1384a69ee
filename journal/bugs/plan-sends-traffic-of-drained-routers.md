# `plan` carried the traffic of a site without a router in service

A model that tested the fixes after 0.6.0 found it. With one router of a site drained and its sibling down, a cluster delivered 270 of 360 Gbps, and `plan CLUSTER` predicted 315. With both drained it predicted 360. A sweep during a drain gave the failure of the sibling half of its loss.

## Cause

A site without a router in service keeps its demands at its routers. That makes them unreachable if the routers are down, but a drained router has live links.

## Fix

A prediction closes the long-haul arcs out of such a site. The arcs into it stay open, since its traffic still ends at a drained router. The guard passes no demands for such a site, so its predictions are unchanged.

Logs of 0.6.0 lack the kind of a drain. There, a drained site whose traffic the replayer withheld counts as a drain of its routers.

A second tester, also a model, found that `plan` then listed those arcs as `down`, with a capacity of 0, although their links worked. Its tables of links now take the capacity from before the closure (`test_the_links_of_a_site_without_a_router_in_service_keep_their_capacity`).

## Test

`test_a_site_without_a_router_in_service_sends_nothing` and the next test in `tests/te/offline/test_plan_inputs.py`.
