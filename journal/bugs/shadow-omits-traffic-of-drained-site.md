# `shadow` omitted the traffic of a site whose routers were all drained

A model that tested the fixes after 0.6.0 found it. `drain` predicted a loss of 20 of 100 Gbps. Afterwards `shadow` and `status` showed 80 Gbps offered, all of it delivered.

## Cause

No router measures that traffic, and the replayer logged only what it gave to its routers.

## Fix

The replayer also logs the traffic that it withholds. `status` and the samples add it as offered, and both routings lose it. Earlier logs and comparisons stay as they are.

## Test

`test_the_traffic_of_a_site_whose_routers_are_drained_is_lost` in `tests/shadow/test_shadow_command.py`.
