# Testing the verdict fixes

**By** a model that tested the running cluster.

## Method

It read the changes to `lab/verification`, `lab/evaluation` and `ops/history` since 64db8e5, and tried the likeliest wrong verdicts on
clusters of three or four router processes. The drivers are the tests' emulated device. Its flows, live polls and the routers' byte counters were the reference.

## Results

All are in `tests/cases/answers/`, and need a driver. Release 0.4.0 logged no driver's readings, so none is a regression from it.

| Case | Result |
| --- | --- |
| `driver-overload-exempt-for-two-seconds` | 150% for 1.7 s after a failure is "held". By reading, the dense readings after a failure introduced this. |
| `missing-link-load-hides-overload` | One load of NaN hides what all other routers measure. |
| `removed-driver-keeps-its-traffic` | 126 of 200 Gbps is "held, 100%" after a router restarts without its driver. |
| `unreadable-idle-device-passes-throughput` | 89 of 150 Gbps on an unreadable device is "held, 100%", with no unknown cycle. |
| `retention-forgets-driver` | The report returns to the scenario's traffic once the driver's start is deleted. Seen in one run of 10 minutes. |

Two runs without drivers found no wrong verdict.

- Eight random pauses and kills of routers, replayers and a controller, beside scheduled link failures. In the eight cycles with counters of every router, the report's
  offered and delivered traffic was within 1 Gbps of them.
- A frozen slice through a router's outage of over a lease, a controller's restart, and a restart of all nodes. The freeze check raised no false violation.

## Changed checks

| Check | Compared with before | Can it hide a broken promise? |
| --- | --- | --- |
| Durability: weights and limits | Stricter | No. |
| Durability: restored files | Stricter in one boot, looser after a reboot | By reading: a `chown` or `chmod` of the count file, or its absence, excuses a lost write. |
| Fallback: no lease before a clock's correction | Looser | Only a late end of a state that admits nothing. Any step before the next plan counts, of any size, also without a restart. |
| Fallback: empty after a restore | Looser | Barely: it needs a logged disk loss. That empty state has no deadline. |
| Freezes across a restart | Stricter; a plan after any unfrozen intent is skipped | No. |
| Overload: dense readings after a failure | Looser in effect | Yes, see the first case. |
| Overload: paths end at a dead link; isolated routers load none | Looser | Only if a link is wrongly inferred as down. Measurements still count. |
| Overload: no reading holds in an unknown interval | Looser | The interval is printed. |
| Throughput: logged traffic and failures; drivers by the second | More exact | See the last three cases. Traffic that a running replayer fails to deliver is no longer a loss. |
| Throughput: a controller's pause of 1 s, or last 10 s of silence | Looser | By reading: a controller that blocks on its own disk counts as paused, and its slice is not judged. |
| A one-way timeout of 3 s is a link failure | Looser | By reading: a router that wrongly keeps a link down lowers the baseline. That also weakens the new limit of 3 s after a restart. |
| No partition while all routers are down; `is_new_process` | Stricter or equal | No. |
| A failure's cost omits changes of traffic | No verdict | No. |
| `checking/containment.py`, `liveness.py`, `operator.py` | Stricter: migrations are checked, and ended generations excuse nothing | If a loaded safe allowance is empty, `is_admitting` accepts a router with no allowance, even under a plan. Migrations were exempt altogether before. |
| `checking/liveness.py`: deadline of a pause | Longer only by the drawn hold time | No. |
| `checking/clock_invariant.py` | Looser: a starting router is no time source | Barely: its neighbours' deadline waits while it starts. |
| `checking/loan_invariants.py` | Equal, 3%, and now independent of the product | No. |
| `checking/fuzzing.py` | Two more faults | The late image restore is cancelled if no neighbour can have saved the write, so it does not cover that known limit. |
| `test_checks.py`, `test_planted_bugs.py`, `test_checking.py`, `test_incomplete_logs.py` | Stricter, or equal | No. Two expected failures now pass, as does one in `test_core.py`. |
| `test_feed.py` | Changed model: reads within 10 s share their noise, but are no longer repeats | A controller that reads more often gets fresher counters than the scenario format allows. |
| `test_core.py`: 64 paths, not 16; neighbours flood the failure | Follows the new limit, and the new flooding | No. |
| `test_service.py`: a replayer may watch a router's status | Looser, read-only | No. |
| `test_recovery.py`, `test_damping.py`, the slow-disk test, both `planted_bugs.py`, `test_lending.py`, `test_rule.py`, `loopback_cluster.py`, `contended_network.py` | Setup or added rows; equal assertions | No. `wait_for_every_neighbour` now plants two changes, so it shows only that both together are detected. |

## Leads

- One cycle of the random run carried 84% of central with all controllers up, by the counters too. A router had resumed 4 s before it, a link was down, and a replayer
  was killed in it. `verify` reported it. It was not isolated.
- The `chown` above. Truncating the write-ahead log gave a corrupt store instead of an older one, which `verify` reported with and without it.
- `has_stopped` compares modification times, so a copy that does not preserve them can hide nodes that outlived their supervisors.
- A controller's log that is copied over 10 s before the routers' logs shows a kill, and can exclude its slice from the last cycle.
- A driver's failure that only one end sees is missing from the history.
