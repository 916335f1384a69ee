# Testing BGP, gNMI, drivers and verdicts

A model that tested the running cluster looked for wrong answers in the connectors, the metrics, the Python API and the history, at
commit 64db8e5. It changed no product code.

## Method

- Six runs of 5 to 7 minutes on 6 sites and 2 slices, with random kills, pauses, drains, freezes and circuit commands. Two had
  cycles of 300 s, two had standbys and wiped disks, and four had GoBGP. After each step the run compared the BGP peer's routes
  with the routers' gNMI trees, and the estimates with the traffic. For three runs, each live `status` was compared with `status --time`.
- A [driver for an emulated device](../../tests/cases/clients/device_driver.py), whose loads and counters follow the policies in force.
- An ON_CHANGE subscription, whose cache was compared with a Get after drains, circuit commands, a failure and a fallback.
- `plan_traffic` against a linear program in HiGHS, on about 1,400 random networks of 4 to 9 sites.

## Results

Each case is in [tests/cases/clients](../../tests/cases/clients). It showed at least twice, and passes with `--control`.

| Case | Observed |
| --- | --- |
| `gnmi-stopped-pair-keeps-capacity` | A pair that stops keeps its capacity for 40 s. A cycle of 300 s admits 89%. |
| `driver-mean-traffic-wrong-verdict` | Throughput is "held" at 55% of the optimum, and "violated" at 100%. |
| `unreadable-driver-verified-as-held` | 50 s without readings are "held" on the last reading. |
| `gnmi-outage-renews-leases` | Six cycles without any read cause no fallback and no `telemetry_outage`. |
| `replayer-outage-invents-traffic` | The history has a link failure and an overload of 150% that never happened. |
| `driver-link-failure-missing-from-history` | With cycles of 300 s, a link failure of 9 s is in no event and no past state. |
| `driver-first-second-counts-as-overload` | A repair of 0.4 s violates the overload promise. |
| `short-controller-pause-fails-throughput` | A pause of under a cycle is in no event, and its cycle is judged. |
| `self-demand-fires-drop-alerts` | A matrix with a diagonal fires two alerts, one of them critical. |
| `paused-router-counts-traffic` | Byte counters include a pause: 950 Gb sent, and 146 Gb received. |
| `api-accepts-invalid-input` | `down_links="10"` fails links 1 and 0. |
| `gnmi-refuses-advertised-model` | A Get for `openconfig-srte-policy` is refused. |

While GoBGP ran, its peer had every active policy and no path that the router lacked; weights were not compared. The subscription always
matched the Get. Adding a site to a cluster with drivers worked. `plan_traffic` carried as little as 87% of the maximum, but always within 0.3% of
the maximum that keeps the first fifth of each demand.

## Leads

- A slice that was frozen while one of its routers was paused lost 7% of all traffic from that router's return until `unfreeze`, with no link above 39%.
- Both runs with standbys had cycles at 88 to 95% of central, which were not traced.
- `events` lists a `fallback` for a router that is paused or dead when its lease ends, while `verify` prints "no lease expired".
  Once, a frozen plan's age was one cycle lower in the past state than live.
- By reading: a controller's restart, and so every `circuit` command, returns routers with cached counters to their forecast for 400 s.
  The first plan after a restart has the forecast for a pair that has stopped.
- By reading: a driver's cluster gets the scenario's `link_down` events in its history, although no replayer applies them.
- By reading: a POLL subscription keeps old interface names if a bundle is removed and another added between two polls.
- Not tested: BGP with standbys or `--identifiers`, TLS, partitions, and the alerts that need more than 10 minutes.
