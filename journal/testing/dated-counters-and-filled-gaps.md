# Testing dated counters and filled gaps

A model that tested the running cluster tried to break eight fixes to `shadow`, gNMI reads, `import`, `plan` and the alerts.
The cases are in `tests/cases/clients/`. Each bug showed twice, and not in its control. The gNMI cases were not run on 0.4.0.

| Fix | Verdict | Evidence |
| --- | --- | --- |
| ade7c956, rare bursts in `shadow` | Broken; a regression | `irregular-collector-reads-as-idle`: 10 Gbps for 50 |
| a723fe75, series that start and end | Broken; a regression from 0.4.0 | `recreated-series-count-twice`: 80 Gbps for 40, and 0 before the fix |
| e80cffce, repeated polls | Broken; a regression | `second-router-is-read-as-retry`: a peak of 81 Gbps for 140. Its other changes were only read |
| 351e24d6, dated counters | Broken | `cached-counters-miss-a-ramp`: 75% of a cycle, as before. `device-cache-biases-estimate`: 20% too high, a regression |
| fdfac64c, cost of priorities | Held | 1,801 random networks without classes, through `geltrun.api`: none below 96.45% of the upper bound, or above `max_utilization` |
| 694fd6bb, interactive alert | Held | Eight patterns in `promtool`, not on a cluster. Steady and recurring drops fire it. So does one outage of 255 s, but none of 180 s |
| 50304f3c, cached counters | Only read | |
| 000b018e, constant routers | Only read | |

No node was killed, paused or cut off in these runs.

## Leads

From library calls of `measure_matrix`, each beside a continuous series:

- A counter that resets every 5 scrapes counts 0. A slow counter is briefly omitted when traffic first moves to it, and around a gap
  of 20 scrapes. Both preceded the fixes.
- A collector that updates every 20 or 30 polls, which the guide excludes, now gives 0, or peaks of 24 times the pair's rate.

From reading:

- `_fill_router` takes a surge on all of a site's routers for moved traffic, if one of them is blank just then.
- A driver that refreshes a minority of its counters less often has all of them dated by the majority.
- With scrapes every minute, the alert's `rate(...[1m])` is empty, so one short outage may still fire it.
