# The views and the inputs after their fixes

A model that had not written them tested the fixes of `status`, `show`, `events`, `plan CLUSTER`, the imports, `configure` and `start`.

## What ran

- A cluster of four sites and seven routers, as separate processes: a drain, the failure of the sibling, a drain of both routers, a pause, and stopped replayers. `status`, `show` and `plan` were read in each state; `events` and `status --cycle` afterwards.
- A driver whose device refreshes its counters together, 5 s apart, or policy by policy.
- That cluster with five nodes of 0.6.0, through drains of routers and of a site, and stops: `status`, the page and `events`.
- GoBGP with a restarted controller without telemetry, and then the drain of a router or of a site.
- `shadow` on a real Prometheus, through drains of routers and links.
- A simulation of router drains by 0.6.0 and by this version, both read by this version.
- About 30 chosen forms of lists of circuits, cables and masks, imported by both versions, and 248 generated variants of five files: cables, devices, masks, traffic in binary units, and an inventory.

## What held

`status` counted each site's traffic once through every drain, failure and pause while the replayers ran, live and from the logs, and the page agreed on the mixed cluster. No inherited BGP path outlasted a drain. No generated variant was misread or crashed; each refusal named the row or the file. The six files of new or changed tests that were run on 0.6.0 fail there.

## What broke

All are fixed.

- [`plan` carried the traffic of drained routers](../bugs/plan-sends-traffic-of-drained-routers.md).
- [`shadow` omitted that traffic](../bugs/shadow-omits-traffic-of-drained-site.md).
- [Cached counters invented or hid drops](../bugs/counter-ages-invent-device-drops.md).
- [`import` kept disabled circuits, and refused files of 0.6.0](../bugs/link-columns-lose-comments.md).
- [`events` invented a link failure](../bugs/stopped-router-invents-link-failure.md).
- [`status` omitted traffic while a replayer was stopped](../bugs/status-omits-traffic-of-stopped-replayer.md).
- [`start` trusted a reused process ID](../bugs/start-skips-node-with-reused-process-id.md).

## Leads left

- The changes of the metrics, the page's scripts, BGP with standbys and `shadow`'s migrations were only read.
- `--interval-seconds 150` is meant for files without times, but makes a file with a row every 300 s need `--traffic-interval`.
- `--one-router-per-site` has no effect beside `--routers`.
- A cable with an empty `Device B`, as one that ends at a circuit, refuses the file.
- By reading, `configure` accepts a scenario that lacks a whole group of the deployment.
