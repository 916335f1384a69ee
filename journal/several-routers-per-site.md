# Several routers per site: the model and the emulator

A site was one router, so every reboot took a site off the network. This entry covers the model, the movement of traffic between a site's routers, and the report.

## The model

`Topology` keeps its sites and gains an optional `routers` field. An unset field is not encoded, so a network without `routers.csv` keeps its deployment ID.
Links join routers, and a demand is (ingress router, target site). Scenario traffic stays between sites, and `IngressPairs` maps it to routers.
`Network.site_slice` and the many locals named `site` still mean a router; stored names must stay, and the rest awaits one rename of the whole repository.

Routers of a site need not be adjacent rows, because the trace refers to the rows of `routers.csv`.

A router's drain is its own kind of intent. Reusing the site's drain would have needed the rule "the last router of a site does not withdraw",
and the format says that such a site loses its traffic.

## Who moves the traffic

| Option | Why not, or why |
| --- | --- |
| A pure function of the scenario's events | Simplest, and an outside tool could recompute it. But an operator's drain or a `kill -9` would move nothing, and a router with a lost disk and no controller would drop its part for a whole quarantine beside healthy siblings |
| Each router's data plane computes its own part from link state | Views differ for a moment, so traffic would be counted twice or not at all |
| The replayer decides, from the scenario and from each router's announcement, and logs each move | Chosen. The report and the trace read the same log |

A router that cannot admit traffic is only *avoided*, like one that advertises the maximum metric. If it withdrew outright, a site whose routers all restart would lose one more second.

The simulation runs each slice apart, and the share protocol in a run of its own. Both assume that another slice's routers are ready whenever the scenario allows.
That changes no site's total, and keeps a controller's fault from reaching other slices through the readings.

## Wrong guesses

- **Withdrawing whenever `admits_traffic` is false.** With 28 routers on one core, four uninvolved routers withdrew for 0.2 to 1 scenario seconds each. A move lags by 1 s, so it came after the
  router had recovered, and could only add loss. A router now withdraws only until it first admits traffic, while it is empty, or without a path to another site.
- **A heartbeat every 0.3 s with a hold time of 1 s**, to notice a stopped process. On 1,000 routers that cost about 1.5 cores, and on saturated CPUs it expired falsely; each false move
  resent the conditions of all siblings. The stream now carries only changes, and each router names the siblings whose links are all down. The routers' own hold times already adapt to load.
- **Treating a move as a change of traffic in `network_events`.** That capped an event's loss from the move on, which is the loss to be measured.
- **The rogue controller's detours ended at router `endpoint`.** The rogue slice then lost nothing (99.3% of the traffic delivered, and 95.1% after the fix), so isolation held without a real test.

## What each change gained

`python -m benchmarks.router_maintenance --preset demo --routers 32`, simulated, at half load. Lost seconds of the router's ingress traffic: mean (worst).

| State | Seed, routers | Drain and undrain | Reboot while drained | Unplanned loss and return |
| --- | --- | --- | --- | --- |
| Controllers follow only the counters | 7, 6 | 0.99 (8.4) | within the noise | 1.36 (2.8) |
| Allowances have room for a sibling, and the estimate follows link state | 7, 6 | 0.13 (0.43) | 0.005 (0.04) | 1.15 (1.5) |
| A headend raises its limits when a sibling leaves, and slices lend | 101, 8 | 0.05 (0.37) | 0.009 (0.08) | 1.27 (1.5) |

One second of an unplanned loss is the move's delay. [The benchmark's page](../docs/benchmarks/routers.md) has the figures on processes.

On `fleet`, the cycle in which the largest conduit fails carried 98.92% of the optimum while a shape error kept the slices from lending (cycles of 300 s), and 99.75% with lending (120 s).

On processes, the routers' counters showed five to ten times the replay's loss for an unplanned failure. The cause is the data plane's pacing: on 32 processes the counters fell from
5.1 and 4.4 s to 1.5 and 1.7 s with `MAX_STEP_INTERVAL_S` at 0.05, while the replay stayed at 1.2 to 1.3 s.

## Checks

- Without `routers.csv`, the demo with classes, three rows per cycle and five faults gave the same trace, bit for bit, just before and after the emulator changed.
- A test recomputes the report from the trace and the drains alone, and another compares the optimum with HiGHS on an arc formulation.
- 45 respellings of `routers.csv` (delimiters, titles, encodings, blank rows) gave the same topology or an error with the row.
