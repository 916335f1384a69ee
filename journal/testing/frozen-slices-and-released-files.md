# Testing frozen slices and released files

A model that tested the running cluster read the commands, their guard, the supervisor and the stores at commit 1ca0719f. It ran the
unchanged programs for 45 minutes on four cores, mostly with 5 or 6 routers per core. The scripts are in `tests/cases/operations/`.

## Finds

Each showed in 2 of 2 runs, and not in its one control run. The symptoms were measured; the causes come from reading the code.

| Case | What happens |
| --- | --- |
| `lower-depth-ignores-frozen-paths` | An unforced migration to a lower segment depth predicts no loss for a frozen slice, and loses 67%. |
| `drain-misjudges-stopped-frozen-router` | An unforced drain during a frozen router's restart predicts no loss, and loses 16%. |
| `drain-in-fallback-ignores-frozen-plan` | So does one during a frozen slice's fallback, once the controller returns. |
| `repeated-freeze-ends-loans` | Repeating a lender's freeze while a router is down ends its loans there. 89% is delivered. |
| `repeated-dynamic-command-ends-loans` | Repeating `shares dynamic` ends all loans for 4 to 6 s. |
| `prepared-site-shown-as-down` | `events` lists a site that is only prepared as down since cycle 0. |

The first three need a frozen plan that lacks a path, as after a drain, a freeze and an undrain.

## The upgrade from 0.4.0

    uv run python tests/cases/operations/rolling_upgrade.py OLD_GELTRUN

It takes about 220 s on three cores, and now runs `shares static` with the new version, as the guide says. In two runs no plan, drain,
freeze or migration was lost, and the worst link was at 97.8%. Sampled delivery fell to 61% around the restarts. `verify` could judge
the throughput of only 2 of 6 cycles, and lacked some router's records for up to 45 s.

In one further run each of six routers was upgraded with a new boot ID, while no controller ran. Each resumed its plan.

    uv run python -m experiments.promises.upgrade OLD_GELTRUN OUTPUT_DIRECTORY

This upgrade of 20 routers at peak load ran once, in 426 s on four cores, and **exited with 1**. Durability, overload (99.0%), drains and freezes held.
These failures were not traced, and have no control:

- A slice's allowances exceeded its share in 51 samples, for example by 1.6%, and a plan version's allowance changed in 406.
  All were in cycles 1 and 2, when every node still ran 0.4.0.
- One sample during the upgrade delivered 91% of an upper bound, with static shares and a frozen slice.
- `verify` failed the throughput, since other slices carried 93.8% of central beside a controller's restart.

## Files of earlier releases

    mkdir OLD && git archive COMMIT | tar -x -C OLD && (cd OLD && uv sync --no-dev)
    uv run python tests/cases/operations/released_files.py "$PWD/OLD/.venv/bin/geltrun"

It passed for 0.2.0 (9beb04d), 0.3.0 (918a7ab) and 0.4.0 (9ade125), in 227, 264 and 272 s on one core. Its first version also
exported the page of the killed cluster. `web --output` refuses that cluster as live, so only the simulation's page is exported now.

## What else held, once each

- Circuits of 1e-9 Gbps, with one direction, with latencies of 0 and 900 ms, and with IDs that look like rows.
- 14 drains and undrains in a row, and a drain while a replayer was down.
- A freeze of the lender or the borrower during and right after a drain that needs loans.
- A circuit change and a migration with a frozen lender.

## Leads

- An unforced drain that predicted no loss delivered as little as 73% for at least 3 s, presumably until its loans arrived. It was not
  repeated with classes, where that could be interactive traffic.
- A `prepare` that adds links and is cancelled without a commit, and then another added circuit, make `events`, `verify`, `report` and past
  states exit with 2. The manual names this limit only for `report`.
- While a replayer is down, `circuit` fails after the first commit, and advises to start an added router.
- For a circuit whose ID is `row:2`, the error suggests `row:row:2`.
- Two runs had cycle 0 at 67 and 68% of central. In the one that was checked, the nodes had started late on a shared core.
- By reading: `provision --from` prints no resized circuit, so a stale export silently reverses a `circuit resize`. `shares dynamic` is
  impossible once a retired site's router is gone. A `freeze` after a drain does not check the plan of a router that is down. A supervisor
  keeps its lock on a data directory that was replaced.
- Not run: restores from backups, faults of the supervisor, TLS, and partitions between machines.
