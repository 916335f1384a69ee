# Design review

## Problem

The packages were written side by side, and nothing enforced their boundaries. I read the source and
followed one counter read to one acknowledged plan ([architecture](../docs/design/architecture.md)). That
path already ran in one direction, and `run` and `simulate` already shared both cores. The defects
were at the edges.

## Changes

| Finding | Change |
| --- | --- |
| `cluster` and `monitoring` imported each other | The metric definitions moved to `cluster` |
| `simulation` imported `supervisor` for the fault schedule | The schedule moved to `emulator` |
| Subcommands imported their dispatcher, and `report` for its text | `cli/exit_status.py`, `cli/report_text.py` |
| The poller used generated types | `protocol.clients.fetch_freeze` |
| Utilization (5 copies), pair lookup (3), dense matrix (4), path rank (2), failed links of a cycle (2) | One definition each in `model` |
| A fault's role was parsed from its name in several modules | `FaultKind.role` |
| No command or test covered all benchmarks | `python -m benchmarks`, and an import test |

Before and after, `geltrun simulate --trace` on the demo gives identical arrays in all 12 trace
files, and the same report except for its wall times. Seven import contracts now run in CI. Eight
planted imports were all reported, and each contract failed for at least one.

## Considered and kept

- **The two adapters of each core.** They have the same sequence of calls, but one awaits sockets and
  the other schedules virtual events. A common base would add a layer to save a few lines.
- **Three checks of a path's continuity**, in `plan_check`, `router.validation` and `verification`.
  Their independence is the purpose.
- **Three process pools.** Provisioning must leave no idle worker, the simulation reports progress
  from inside a job, and the evaluation streams results. Each is a few lines around joblib.
- **`cli/cycle_line.py` beside `inspection`.** The first prints the routers' logged measurements; a
  recorded snapshot recomputes loads from policies. Merging them would change the figures.
- **Five column-generation loops.** They share the search, but differ in when they stop and in which
  paths they remove.

## Wrong guesses and what remains

- I expected a clone detector to find the duplicates. Its matches were generated code, signatures
  and declarations; every duplicate above was found by reading.
- Renaming a private method broke four tests that patch it by a string. mypy does not see those.
- The controller core calls its injected `Store` synchronously, while the router core returns a
  `PendingWrite`. So a ledger write blocks the controller's event loop, and the contract on the
  cores has one exception. Changing that alters the protocol's interleavings.
- `Environment`, `Rollout` and `Selection` each name two unrelated classes in different packages.

## A later review of the commands and their packages

The commands, importers, inspection, web page, shadow mode, generator and offline planner had about 13,000 lines with their model types.
The aim was to remove a tenth without changing what users see. About 3% went. `vulture` and test coverage found no dead function.

| Change | Lines removed |
| --- | --- |
| An option is declared by its usage text, the dispatcher runs coroutines, and opposite commands share a module | 185 |
| Each entry of a run directory is declared once | 69 |
| A routing holds its demands, and one class holds a what-if baseline | 48 |
| `show` and the page share one dispatch, and the topology has the lookups of arcs and links | 39 |

These pairs look like duplicates, and were kept:

- **Polled and recorded snapshots.** They already share every view. Only the reading differs.
- **The readers of `links.csv` and of imported tables.** They share the table parser. The first takes a scenario literally, and the second
  maps headers, merges directions and leaves out circuits.
- **Rates from Prometheus and from gNMI.** The first judges a window of samples, and the second a stream. One rule would change the rates.
- **The search in Python and in JavaScript.** An exported page has no server. A test compares the two.
- **The report's schema and the page's copy of some keys.** `ops` may not import `lab`, and the page also reads earlier formats.
