# Testing upgrades, restores and maintenance

A model that tested the running cluster used the operator's commands for an hour, on the unchanged programs.
The clusters had 6 to 8 routers and shared three cores. Each node or machine had its own directory, and all used loopback addresses.
The scripts are in `tests/cases/operations/`.

## Bugs

Each showed in at least two runs, and not in its control.

| Case | Trigger | Delivered | State |
| --- | --- | --- | --- |
| `added-site-stops-lending` | A lending slice gains a site. | 72% | fixed |
| `added-router-refuses-grants-until-finish` | An added router runs in an open migration. | 77% | fixed |
| `added-sites-use-one-bundle-member` | Two added sites have two circuits between them. | 85% | fixed |
| `inserted-site-cuts-off-neighbour` | An unforced migration inserts a site into another's only span. | 67 to 90%, until its router starts | fixed |
| `freeze-during-commit-cuts-off-site` | A slice is frozen while a commit waits for an earlier one. | 77% | fixed |

The first two show only on traffic that needs loans. `added_site.py` builds such a cluster.

## Predicted losses

`prediction_drill.py` runs random unforced commands on constant traffic, and measures each loss.

| Arguments | Result |
| --- | --- |
| `1 480`, and `1 560` | Two retirements predict no loss, and lose 1.4% and 3.1% in both runs. The second is beside a frozen slice. |
| `2 420 --classes` | A resize predicts 0.87%, and loses 1.09%. No interactive traffic is lost. |
| `3 500 --static --classes` | No violation. |

The retirements have the cause of [`retire-loses-more-than-predicted`](../bugs/retire-loses-more-than-predicted.md).

## Runs without a new bug

Only the first has a script. The others were single runs, judged by exit statuses, router states and the settled delivered traffic.

- `machine_drill.py 7101 200 --tls --static --old=...`: an upgrade from 0.4.0 under `start`, with drains, a freeze and an earlier
  migration, and then random commands and faults.
- An upgrade with a frozen borrower and a standby, and one with an added site in an open migration.
- A migration to classes and back with a frozen borrower, and then a takeover, a router's restart and both share modes.
- A site that is drained, switched off, retired and restored while slices lend.
- A standby that is added, misses a circuit change, and takes over.
- An added router's machine that is replaced without `migration/`, and an operator's directory that has lost it.
- `verify`, `report`, `status`, `events`, `plan` and `provision --from` on a scenario, deployment and simulation of 0.4.0.

## Leads

- If the router of a site that going back has removed is started again, it runs on the removed deployment.
- After one upgrade and a migration back to the first deployment, 89% was delivered 8 s after `finish`, when the run ended.
- `verify` found cycles at 78 to 91% of central in three of the single runs. The worst were cycle 0 or one with static shares,
  and four clusters shared the cores.
- By the code, `certify` can give an added router the slice of an abandoned deployment, and `prepare` does not notice a reversed `--srlg`.
- Not tested: network partitions between machines, a machine with a new address, a downgrade, and files of 0.3.0.
