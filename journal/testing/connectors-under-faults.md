# Testing clients and connectors under faults

A model that tested the running cluster read the code of gNMI, BGP, certificates, drivers, metrics and the inspection commands.
It then ran the unchanged programs as processes on three cores. Each find has a script and a control in `tests/cases/clients/`.

## Finds

| Case | Result |
| --- | --- |
| `foreign-gets-stop-gnmi-reads` | 60 open Gets per router from one controller make another slice fall back. |
| `gnmi-restart-plans-idle-pair` | After an unrelated `circuit resize`, an idle pair has its forecast for 39 s, and the cycle carries 89.4%. A restart gives 93.8%. |
| `missing-reading-hides-router` | One NaN link load makes a router unreachable for `status` and `drain`. An unforced drain then loses 29.4%. |
| `healthy-router-stops-counting` | Without faults, admitted counters lack up to 21 s in 7 minutes, and `GeltrunInteractiveDrops` fires. |
| `driver-error-stops-plan-writes` | After one exception of `set_config`, a router never writes its store again. |
| `unreadable-driver-silences-lease-alerts` | A slice falls back without any lease alert. |
| `missing-reading-silences-policer-alert` | One NaN reading silences the policer alert until that router restarts. |
| `driver-status-shows-no-delivery` | Live `status` shows 0 of 60 Gbps delivered, and `--time` shows 60. |
| `cut-off-standby-shows-ended-freeze` | A cut-off standby makes `status` show an ended freeze. |
| `page-keeps-replaced-certificates` | An open page stays `unreachable` after a change of authority. |

The Gets, the idle pair and the stalled counter each showed in at least two runs. The other seven ran once with their trigger and once
without it before they were fixed, and pass with those fixes.

The stalled counter was found by accident, as 5 s of loss in another case with no change of forwarding in the logs.
The first guess about the Gets was that only a cluster without certificates suffers, because its callers share one lock.
That was wrong: with certificates the slice fell back too. The control now uses the same CPU time with a short queue.

## What held

- **Two runs of 5 minutes with faults.** They had 6 routers, 2 slices with a standby each, certificates, `--gnmi-reads`, a GoBGP and a
  decoding peer per instance, Prometheus and `web`; one had classes. Leaders were killed, paused and cut off, standbys killed and cut off, and
  routers killed, paused and wiped. A replayer and a GoBGP were killed. Drains, freezes, share modes and circuit commands ran beside these.
  At 41 instants, every active policy was at the peer with paths of the router's plan, and none crossed a drained link.
  Live `status` agreed with `status --time`, except for the first two leads below and one plan age at a cycle's start.
- **Two cycles of 300 s on `demo`** with classes, pairs that switch on and off, and `--gnmi-reads`: 99.96% of central, and no firing alert.
- **60 open Gets on one router** without `--gnmi-reads` cost no traffic, with the timers of one host and of several.
- **The Python API on 1,334 random networks.** Paths, loads and capacities were consistent. The checker's other reports were its own
  stricter definition of a sweep's loss, and the known gap to the upper bound under overload, which reached 10%.

## Leads

- `events` and past states omit a replayer that is down in a cluster with `--gnmi-reads`.
- A controller's kill is dated from its last record, as documented, so a past state shows it down over 2 s early.
- `events` lists a takeover but no fault for a leader that was cut off for 22 to 33 s in cycles of 10 s.
- `geltrun_controller_estimated_demand_bytes_per_second` changes only with a plan or a cycle. It was up to 20% too high.
- The guide tells a driver to return cached values, but with `--gnmi-reads` cached counters have a window of 200 s. The cost was not measured.
- `drain` counts a slice as controlled if any instance responds, even one that is cut off from its routers.
- A standby that is added to a running cluster gets no entry in `prometheus-targets.json`.
- The deployment guide says that metrics ports have no authentication, and the monitoring guide that they need a certificate.
- Not tested: a route reflector, gNMI subscriptions across migrations, expiring certificates, and the rendered page. Only its JSON was checked,
  because Chromium's dump came before the first response.
