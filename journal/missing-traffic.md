# The traffic that no router measures

## Problem

A view sums what routers measure. That misses the traffic of an unreachable router, and of a site that has no router in service.
In 0.6.0 `status`, the page and `plan` each added it by their own rule. On four sites they showed 270 Gbps of 360 for a failed site,
and on three sites 320 of 220 for a failed router.

## Options

| Option | Result |
| --- | --- |
| Keep each router's last rate, and ask whether a sibling is in service | Wrong when siblings fail one after the other: the second one's last rate includes the first one's. Two routers with 15 Gbps each then count as 45. |
| Let the emulator keep offering traffic to a site that is cut off, as a real router's last-resort routes would | Routers would measure it, and the metrics too. But it changes the controllers' inputs and the scenario's meaning, and mends no recorded run. Not built. |
| **The site's total less what its routers measure** | Chosen. Moved traffic counts once, whenever it moved. |

The difference is taken only where link state says that traffic is missing, by the controllers' rule. Otherwise a site's total from an hour
ago, less its present traffic, would count as loss. For the past of an emulated site, the replayer's log replaces that rule, since it has the exact times.

The total is the scenario's for emulated routers, and wherever the replayer has withheld the traffic, which is how the report counts it. For a driver it is the page's
last complete poll, or the sum of the logged readings when the last router stopped. Without any of these it is unknown, and `sites_out_of_service` names the site.

A responding router of such a site gets its part as offered and not admitted, so every view of a demand shows it as it does without `routers.csv`.
Its metrics remain what it measures.
