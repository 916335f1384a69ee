# Testing imports, plans, shadow mode and alerts

A model that tested the running cluster looked for wrong answers in the clients and connectors, from commit 3c8ec81. It changed no
product code.

## Method

- 200 reformatted or damaged copies of three CSV files, and about 80 files that the model wrote in the style of common exports.
- `plan` on 271 random networks: each sweep against the single failures, and each upgrade against an added circuit.
- `simulate` on 14 imports with unusual intervals, scales, classes and histories, and a crawl of 130 views of a page with unusual names.
- 25 generated histories of counters, and shadow clusters on a real Prometheus with migrations, an outage, a stop and a kill.
  Nine live states were compared with the page and with `status --time`.
- A cluster with GoBGP, `--identifiers`, `--gnmi-reads` and the alert rules, through freezes, restarts, drains and circuit commands.

Library calls gave only leads. No run had random faults under changing load.

## Results

Each case is in [tests/cases/clients](../../tests/cases/clients), showed on the unchanged commands, and passed with `--control`.
[open_cases.toml](../../tests/cases/open_cases.toml) lists those that are not fixed yet.

| Case | Observed | In 0.4.0 |
| --- | --- | --- |
| `site-without-circuits-lapses-all-grants` | One router with only retired circuits leaves the others 20 to 44% of their traffic. | no |
| `retiring-last-circuit-times-out` | `circuit retire` fails, and leaves its migration open. | yes |
| `site-without-circuits-fires-fallback-alert` | `GeltrunInFallback` fires in a healthy cluster. | yes |
| `migration-without-classes-predicts-loss` | `prepare` predicts a loss of 25% where there is none. | no; it predicts nothing |
| `shadow-classes-triple-traffic` | The report has 180 of 60 Gbps after a migration to classes. | yes |
| `shadow-added-site-stops-samples` | No sample follows the addition of a site. | yes |
| `reset-counts-replicas-twice` | Two collectors give 80 of 40 Gbps after a reset. | also without a reset |
| `returning-replica-zeroes-pair` | A pair reads 0 for a poll when a stalled replica recovers. | no |
| `self-demand-shown-as-lost` | The page says that a healthy network delivers 29%. | yes |
| `graph-edges-lose-direction` | GraphML and GML swap unequal capacities, and misread `--directed`. | yes |
| `srlg-cell-hides-shared-risk` | Groups on two lines or in brackets hide a failure that cuts a site off. | yes |
| `unrecognized-times-are-summed` | Eight polls of 10 Gbps become one of 80. | three of four forms |
| `sweep-hides-interactive-loss` | A failure that drops 70 Gbps of interactive traffic has a loss of 0. | yes |
| `upgrades-omit-failed-bundle` | No upgrade is listed where one circuit gains all traffic. | yes |

None of the 200 copies was misread. The BGP routes followed every command while the controllers ran, and the page had no script error.

## Leads

Most were followed up in [edited exports](../bugs/edited-exports-are-misread.md) and
[two counter faults](../bugs/two-counter-faults-distort-rate.md).

- `import` sums the poll that two concatenated exports share, with a warning, so `plan` may choose that doubled matrix.
- `import` reads cumulative counters as bytes per bin if the file has under 10 increases, and reads `Rate (100 Mbps)` as Mbps.
- `import` keeps a row that starts with `#`. It reads sites `2` and `2.0` as two, and likewise groups `20` and `20.0` or `Duct-A` and `duct-a`.
- A GraphML edge without an ID is lost beside a parallel edge with the ID 0.
- A series whose label changed for 4 to 8 scrapes and then changed back gave up to 73 of 40 Gbps for one poll.
- By reading: `shadow` refuses to resume with an export of the same network whose rows have another order.
- By reading: `plan --fail-link ROW` counts only the imported rows of an inventory, and does not print which link it fails.
- `simulate` had not finished four daily matrices of five sites after 100 s.
- The search does not find Łódź as `lodz`, or København as `kobenhavn`. The map draws a longitude of 307 beyond its edge.
- Not tested: TLS, BGP with standbys, gNMI subscriptions, and `plan --deployment` against `simulate` under overload.
