# Testing the supervisor and guard fixes

A model that tested the running cluster read the fixes since `64db8e5` to the supervisor, tokens, stores, revocation, BGP and the commands'
guard. It then ran the unchanged programs on four shared cores. The guard, BGP and failing disks were only read, apart from the commands
in the runs below.

## Finds

All are in `tests/cases/operations/`, and all are new since 0.4.0. Each showed in 2 of 2 runs, and not in its control.

| Case | What happens |
| --- | --- |
| `start-isolates-router-that-already-runs` | `start` now runs beside a router of `geltrun node`, but its nodes never reach that router. The site is cut off. |
| `idle-driver-keeps-members-down` | With drivers that report only changes, a bundle keeps one member once both ends have restarted. 0.4.0 keeps all. |
| `adopted-pause-starts-late` | The pause of an adopted router is dated from the adoption. `events` lists false link failures, and `verify` once reported a false overload. |
| `upgraded-controller-exceeds-election-increment` | Routers of 0.4.0 refuse an upgraded controller after 1.12 million cycles, and fall back. |

## What held

Each of these ran once.

| Run | Result |
| --- | --- |
| Upgrade of three machines under `start` from 0.4.0, with static shares, then a supervisor's SIGKILL and adoption | Every exercised promise held. |
| The same upgrade from 0.3.0, and a downgrade to 0.4.0 | Isolation, durability and overload held. Single cycles of 6 s missed the throughput. |
| `rolling_upgrade.py --controllers-first --open-migration` | No violation. Just after a router's restart, delivery fell to 80%, and to 77% in the control on 0.4.0. |
| Two machines restarted in turn: 0.4.0 only, an upgrade, and the new release only | Overload held. All three missed the throughput in cycles of 5 s, 0.4.0 by the most. |
| Three member failures in a half-upgraded cluster | No probe took a healthy link down. |
| 330 s of kills and pauses of nodes, supervisors and fork servers, and second starts | Each node had one process when it was chosen, none outlived a stop, no plan went back, and no sample exceeded 100%. `verify` reported the false overload above, and 4 of 28 cycles below 95%. |
| 4,000 cancelled `WatchStatus` calls | None was refused, so the limit per caller does not leak. |
| Hosts `localhost` and `::1`, with an operator who is another user | Commands were accepted. |

**Rate limits 0.5% above the shares in a half-upgraded cluster** come from dynamic shares. A headend of 0.4.0 keeps a floor of a tenth of its
provisioned share, while a new owner lends all but 3%. In the logs, a headend of 0.4.0 kept 0.77% of a link for seconds, of which its
slice had 0.30%. The changelog says so, and the guide's `shares static` avoids it.

## Changed checks

| File | Compared with `64db8e5` |
| --- | --- |
| `checking/containment.py`, `operator.py` | Stricter. Containment and liveness now apply during migrations, and fewer generations are exempt. |
| `checking/invariants.py`, `liveness.py` | Weaker in one case: a router whose safe allowance is empty counts as admitting with no allowance. A pause's deadline grows only by the drawn hold time. |
| `checking/clock_invariant.py` | Slightly weaker: a starting router is no time source, so its neighbours' clocks can stay unchecked for longer. |
| `checking/fuzzing.py` | Stricter, by two new faults. The late restore is skipped if no witness can have saved the last write. |
| `planted_bugs.py`, `test_checking.py` | Two planted bugs are adapted to the new recovery. Dropping the exclusion of erasures is stricter. |
| `tests/router/test_core.py` | The test of the order of inputs now disables probes, so it does not cover them. One expected failure passes. |
| `tests/router/test_service.py` | A slice's replayer may now watch a router's status, as intended. |
| `test_guard.py`, `test_routine_changes.py`, `test_migration_commands.py`, `test_incomplete_logs.py` | Stricter. Two drains that were accepted must now be refused. |
| `test_added_site.py`, `test_logged_facts.py`, `test_reads.py`, `test_share_metrics.py`, `test_drain.py`, `test_migration.py`, `tests/commands.py`, `cut-off-leader-still-reported` | As strict. |
| `wiped-router-reverts-to-first-deployment` | This unconfirmed lead was deleted without a reason in the commit. It passed once here. |

## Leads

- SIGTERM to a `start` that is still loading leaves the nodes that it would have adopted. This showed once. With `KillMode=process`,
  systemd would then report a stopped unit whose nodes run. Nothing ran under systemd.
- A second `start` stays if it can claim one node, such as an added router. Its exit empties the first one's `processes.json`. This showed once.
- By reading: after a downgrade, neighbours remember the new release's larger sequences, so a router of 0.4.0 may erase its store at later restarts.
- By reading: the guard takes a member whose signal is unknown, or that is damped, as failed. It may then predict no loss for its drain.
- By reading: a node that has moved to another host is never stopped if it outlived its supervisor.
- Not tried: a rolling upgrade with certificates or GoBGP, and restores of a whole machine with two adjacent routers.
