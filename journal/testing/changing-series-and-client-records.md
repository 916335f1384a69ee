# Testing changing series, imports and clients' records

A model that tested the running cluster read the connectors, importers and views at commit 1ca0719f. It gave equal generated
counters and traffic files to that commit and to 0.4.0. Those library calls gave only leads, which it then showed with the
unchanged commands, and `shadow` with a real Prometheus.

## Bugs

Each is a case in `tests/cases/clients/`, and passes with `--control`.

| Case | Result | In 0.4.0 |
| --- | --- | --- |
| `sporadic-series-hide-a-fall` | Beside 0.8 Gbps of rare bursts, `shadow` offers 40 and then 0 for a steady 10 Gbps. | right |
| `short-lived-series-idle-their-pair` | A pair whose tunnels get new series has 0 of 40 Gbps. | right |
| `cached-driver-counters-delay-plans` | With counters that are cached for 0.5 s, a cycle carries 84% of central. | not run |
| `blank-router-counts-moved-traffic-twice` | A failover gives 160 of 80 Gbps. | right |
| `traffic-interval-multiplies-other-file` | The option that the history needs multiplies the traffic by 5. | refused |
| `named-router-is-added-to-itself` | A repeated poll gives 160 of 80 Gbps. | refused |
| `alternating-pollers-double-traffic` | Two pollers give 160 of 80 Gbps. | right |
| `plan-selects-matrix-by-self-demand` | `plan` routes the quietest matrix. | the same |
| `short-outage-fires-interactive-alert` | A critical alert fires 263 s after an outage of 30 s. | not run |
| `simulate-hangs-on-closed-stderr` | `simulate` never exits once its standard error has no reader. | not run |

## What held

- A separate replay of the traces of 39 simulations and 8 runs on random scenarios, and of the demo, matched the reports' throughput,
  utilization and stretch within 0.004. With a rogue controller, only the traces' structure was checked. `processes.json` listed no dead process.
- Four loaded routers had 12 kills and pauses of nodes and GoBGP. In 3,986 gNMI reads and scrapes, no version or counter fell, no lease
  outlived its end, and no link was overloaded. The 322 states of the page had plausible totals. No node was cut off.
- BGP kept all 60 policies through drains, freezes, restarts and circuit commands.
- After 20,000 calls, of which 12,000 timed out on purpose, a router still accepted 8 subscriptions and 1,024 open calls.
- A shadow directory of 0.4.0 resumed with its drain and added circuit. Adding a site to a shadow cluster worked.
- None of 73 reformatted copies of a traffic file was misread. The public data sets gave the same counts and checksums as in 0.4.0.

## Leads

- After a site was added, `shadow` accepts the earlier topology file. In one run its routers then ran two deployments and delivered 2 to 17%, and
  `migrate prepare` back timed out. The command says to restart with the new file, which repaired it. No documented steps go back from an added site there.
- With one slice, a `share_outage` during a router's return gave 94.9% of central and 96.4% of static shares in a simulation, and
  61% of central on processes with cycles of 6 s.
- In library calls, bins of 60 s in which all pairs are active for 3 of every 5 minutes are summed, to 2.3 times their peak. 0.4.0 had the right peak.
- In library calls, a pair with two routers has half of its rate for one poll after Prometheus was down for 10 minutes.
- A small simulation with cycles of 900 s, a rogue controller and a `share_rogue` took over 100 s in two runs; most took under 60 s.
- A trace has `policy_class` if only the history has classes.
- A call that its client cancels can log an `ExecuteBatchError` with a traceback.
- Not run: TLS, partitions, BGP with standbys or `--identifiers`, drivers in several slices, and the rendered page.
