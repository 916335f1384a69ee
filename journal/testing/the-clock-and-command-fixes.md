# Testing the clock and command fixes

A model that tested the running cluster read the fixes for clocks, generations, witnesses, election IDs, driver errors, frozen slices and
the checks of commands. It then ran the unchanged programs as processes, on four cores.

## Finds

Each is a case in `tests/cases/operations/`. Each showed in 2 of 2 runs, and its control passed. None was run on 0.4.0.

| Case | Result |
| --- | --- |
| `controller-outage-hides-freeze` | While a frozen slice's controller is down for 12 s, `drain` predicts no loss. 77% is delivered afterwards. |
| `freeze-revives-plan-over-drained-link` | A slice follows a drain on its safe plans, and is frozen. Its controller renews the expired paths: 77%. |
| `frozen-router-returns-to-drained-link` | `drain` predicts a frozen slice's absent router with its safe plan. It returns on its old paths: 80%. |
| `added-site-refuses-harmless-recabling` | The new check of unstarted routers predicts a loss of 23% for a migration that loses nothing. |

## Runs without a find

- `rolling_upgrade.py` from 0.4.0, with drains and a frozen slice.
- 152 plans and fences with extreme or malformed fields. None ended the router, although any error in a request's processing now would.
- Two sequences of 21 commands on three slices, one with standbys: retirements, restorations, freezes and an added site. None was refused.
- Two migrations with new shares whose added router did not start for five cycles. All traffic was delivered.
- `controller-outage-hides-freeze --retire`. The controller returned in time for a repeated check, which refused it.

## Leads

`core/checker/load.py` ran five episodes with the seeds 71 and 72 twice, and with 73 once. It reported no overload, lost plan or wrong
clock. Each of these reports occurred in one run, and none was traced:

- Seed 72: three routers lacked grants for two arcs for 12 s, while another restarted behind failed links and one lost power.
- Seed 71: a router logged a `ValueError` from `Router/GetTime`, and kept running.
- While other clusters started on the same cores, plans were late by 2 to 3 s with both seeds. With seed 72, two routers also admitted
  nothing in the one poll at a failure of their links.

These come from reading the code:

- `migrate commit` holds no proposal. A `freeze` that completes between its last check and its write passes both checks ([fixed](../bugs/freeze-inside-paused-commit.md)).
- `check_freeze` permits a freeze whenever the pending change exceeds a limit without it too, however much more the freeze loses.
- A plan that a driver's setter always refuses is saved first, so the router may exit at every start until the lease ends.
- `sync_input_files` reads and syncs every past deployment, so each `circuit` command makes later starts slower.

Restored disk images and reboots with a new boot ID were not tested.
