# Review of the planner's fixes

A model that had not written them tried to break the fixes of drained routers, latency bounds, soft ceilings, upgrades and the API's checks.

## What broke

| Find | Origin | State |
| --- | --- | --- |
| [An enforced drain drops the traffic of its last resort](../bugs/enforced-drain-drops-last-resort.md) | one form in 0.6.0, two from the fix of safe plans | fixed |
| [A latency rule discards the only candidate of a bundle](../bugs/latency-rule-discards-fast-candidate.md) | the fix of upgrades | fixed |
| [A process pool cannot call 15 functions of the API](../bugs/api-functions-cannot-be-pickled.md) | the checks of arguments | fixed |
| A safe plan without a path to the sibling ends at the drained router | 0.6.0 | strict xfail in `tests/te/test_drained_egress.py` |
| On a safe plan, the last resort of one class stays open to the others | 0.6.0 | likewise |

The first xfail needs a path to a second router of each site in every safe plan, which changes the deployments. It did not occur for any of 13,037 pairs of headend and drained router on `demo` and `backbone`. The second needs a fit that closes paths instead of arcs.

## What held

- 9,050 plans on random networks raised no `PlanningError`. They had sequences of router drains, site drains, failures and zero shares, with exclusions, the least segment depth, path limits and all three modes.
- A soft ceiling of 40% lowered the planned traffic by over 2% in 10 of 312 random networks, at most by 3.7%. In 0.6.0 it was at least 24 of 324, and up to 9.5%.
- Scenarios and deployments of 0.6.0 run, also with a latency rule that only a bundle's mean meets. Its runs open in `verify` and `plan`.
- The changed test of safe plans still fails without the inheritance of allowances: it then loses 58 Gbps, and allows 16.

Throughput of offered, one simulation each, on a deployment of 0.6.0:

| Scenario | 0.6.0 | Now |
| --- | --- | --- |
| `demo`, seed 7311, 40 routers, classes, load 1.15, soft ceiling of 70% | 99.96% | 99.97% |
| `demo`, seed 8422, 36 routers, pairs that switch on and off, two router drains | 97.97% | 97.97% |
| The same with classes, seed 9533 | 97.76% | 97.79% |
| `backbone`, seed 6644, classes, at its peak, soft ceiling of 70% | 99.96% | 99.97% |

In the last row the median cycle took 0.41 s and 0.63 s, on shared cores.

## The cost of a drain on safe plans

With every slice on its safe plan and static shares, 30 routers were drained one at a time. The traffic that is carried to the router's site fell by 18% on `demo` with 40 routers and by 29% on `backbone` with 400, against safe plans that still end at the router. The figures are of the headends' fit at the daily peak, not of processes.

## Leads

- The BGP announcer ignores failed links when it decides whether a sibling replaces a drained router. An outdated plan under an enforced drain could lose its last resort there.
- Enforcement is by router, not by kind of drain. A router drain inside a site whose drain is enforced could close the router before the new plans arrive.
- No cluster with nodes of both releases was run.
