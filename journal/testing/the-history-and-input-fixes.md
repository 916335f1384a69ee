# Testing the fixes of the history, the importer and shadow mode

By a model that tested the running cluster, at commit 6a9a07ec.

## Finds

Each has a case in `tests/cases/clients/`, failed twice, and passed without its trigger. The regressions pass on 0.4.0.

| Case | Result | Regression |
| --- | --- | --- |
| `crossing-counters-stay-replicas` | `shadow` keeps reading 20 of 40 Gbps after two routers' counters have crossed. | yes |
| `missed-scrapes-delay-a-fall` | With missed scrapes in two series, a fall from 80 to 10 Gbps still reads 42 after 16 scrapes. | yes |
| `graph-import-reorders-parallel-links` | `--fail-link 0` fails another link. In one manual run, a shadow cluster of 0.4.0 did not resume. | yes |
| `contained-export-is-summed` | Polls that two exports with the same start share are doubled. | no |

## What held

- Six routers and a standby began on 0.4.0 and were upgraded one machine at a time, with a drain, a freeze, takeovers, pauses and a fallback.
  All 11 polls matched their past states, except for a paused router's offered traffic, which the poll omitted without its log.
  `verify` read the mixed logs. It failed throughput (87% with restarts in cycles of 6 s), as the code before these fixes does on the same logs.
  That run kept dynamic shares, contrary to the upgrade guide.
- A shadow cluster of 0.4.0 without opposite parallel edges resumed, and `status`, `events` and `report` worked.
- After a router and a controller could not write for a while, the past state and the verdicts were right.
- On 25 random networks with classes, `plan --sweep` agreed with `--fail-link` wherever no traffic became unreachable, and `--upgrades` never crashed.

## Changed checks

By reading; none was tried with a faulty build.

| Change | Judgement |
| --- | --- |
| Central baseline within the segment depth | Looser, justified for a depth that the operator sets. The search is exact within the depth, and the optimum keeps any path. The default depth (twice the diameter, at least 12) is geltrun's own choice, and its cost no longer fails `verify`. Seed 80 passes by this change, not by more throughput. |
| `--reference` on processes | **Looser, and can hide a broken isolation promise.** With dynamic shares, the default, no difference of policies is a violation: the verdict is "held" on leases alone, as its text says. Simulations stay strict. Justified, since every such run failed, but it is a limit of `verify`. |
| `test_coverage.py` accepts `controller_pause` | **Looser than needed.** One `TimerDelayed` of either controller, at any time, excuses every pause, including the false one that the test looks for. Require the same slice and an overlap. |
| Timeout at both ends under 1 s is a link failure | Looser, bounded. False timeouts at both ends lower the baselines, as longer ones already did. |
| One-sided timeout under 3 s in the replay | Looser, justified. Measured loads and baselines are unchanged. |
| Throughput unknown beside an unreadable driver | Justified. It can also turn "violated" into "unknown", never into "held". |
| Overwritten write marker proves a restore | Justified. It needs an invalid marker that was modified after its creation. |
| New deadline after a restore; clock steps | As strict or stricter. |
| Inferred partitions and pauses | Stricter: they excuse less. |
| `check_history.py` | Stricter for states. Its new excuse for a partition does not require the routers' faults to be simultaneous. |
| `test_past_states.py` | Stricter overall, though 4 of 8 states must differ, not all 4. |
| `test_logged_facts.py`, the FMA test, the new counter tests, search, seed 920075 | As strict or stricter. The new xfails replace no passing test. |
| Start delays of 45 s and 600 s | Justified; no assertion changed. |
| `--force` in two lifecycle cases | Justified; only their setup changed. |
| `self-loop-crashes-router --static` | Looser (48 Gbps, not 55), justified. Its expectation now comes from the deployment, so it cannot detect a wrong share. The checks of the crash and of the default variant are unchanged. |

## Leads

Seen once, or only through the library. Drivers, clock steps, restores and log rotation were not run.

- A `#` in an ignored first column (`#INC123`) or a circuit ID (`#A17`) now drops a live circuit, with a warning. 0.4.0 kept it.
- Two routers with identical rows are halved, with a warning, if the first and last polls have only one of them. 0.4.0 summed them.
- Ignored columns such as `up 3d 04:12` or `1234567890.5` are now refused as times if a pair has several rows.
- With a live replica and one that updates every 5 scrapes, a stopped pair keeps its rate for 39 scrapes. It was 7.
- When adjacent routers restarted together, `events` listed one member of each bundle between them as down for 0.3 s, in cycles of 6 s.
- With the replayer and the leader paused, the past state shows a running standby as unreachable, and `events` infers a pause of the whole slice.
- A sweep's `lost` exceeds the fall of the classes' totals if unreachable traffic frees capacity, unlike its definition in the planning guide.
