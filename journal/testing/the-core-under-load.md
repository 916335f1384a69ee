# Testing the core under load

A model that tested the running cluster read the code of lending, the planner, the estimator and the routers' recovery, and ran unchanged nodes as processes.

## Method

Two clusters with classes, four slices and dynamic shares ran under [the load script and checker](../../tests/cases/audit/checker/README.txt), each on two cores.

| Seed | Sites | Controllers per slice | Cycle | Duration | Kills, pauses and cuts | Commands | Other conditions |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 701 | 10 | 2 | 20 s | 600 s | 15 | 32 | latency up to 102 ms, a router's clock offset, a slice without controllers |
| 702 | 9 | 3 | 60 s | 660 s | 19 | 39 | latency up to 107 ms, 0.5% packet loss, TLS, old and empty disks, a standby's clock offset |

About 45 small constructed networks and 75 random ones ran on the virtual clock, for leads. Each find then ran at least twice as processes, once without its trigger, and once on 0.4.0.

The checker now accepts a recovered plan that was saved but not logged, and `--latency` works if a slice has fewer routers than controllers.

## Finds

The cases are in `tests/cases/core/`, with their causes. None is fixed here.

| Case | Promise | Result | In 0.4.0 |
| --- | --- | --- | --- |
| `restart-revives-asymmetric-member` | overload | 350% of the live member, while the replayers of its restarted ends are down | yes |
| `interactive-dropped-beside-own-bulk` | classes | 1.8% of constant interactive traffic is dropped beside the same slice's bulk | no |
| `restart-ends-loans-of-frozen-slice` | throughput, lending | 50% of central | yes |
| `long-pair-blocks-other-slices` | throughput | 57%, because a slice drops nothing for others | yes |
| `open-migration-stops-loans` | throughput | 58% from `prepare` until `finish` | yes |
| `swap-inside-slice-loses-throughput` | throughput | 80% | yes |
| `unrelated-bursts-stop-rerouting` | throughput | 82% | yes |
| `idle-routers-keep-allowances` | throughput | 83% | yes |
| `overloaded-stub-stops-rerouting` | throughput | 84% | yes |
| `class-margin-and-floor-idle-link` | throughput | 94% | yes |

## What held

In the two load runs, no acknowledged plan was lost, no link was overloaded, no lease ended at a wrong time, no confirmed command was lost, and no node exited.
Four cycles had 88 to 94.9% of the optimum, during migrations and faults. Some routers were short of CPU time in both runs, which is the likely cause of
the late replies, late admissions, one late detection of a pause and one needless takeover.

Isolation was checked on 8 sites with classes, where one slice's controller was paused, killed for four cycles and cut off.

| Comparison with the fault-free run | Other slices |
| --- | --- |
| `simulate` | bit-identical policies |
| processes, static shares, without the cut | total link load within 0.4% in each cycle; three fault-free runs differed by up to 0.9% |
| processes, dynamic shares | within 1.4% in the cycles from the first fault to the last, and 6% before any fault |

Processes cannot show identical policies: those of fault-free runs differed from cycle 0 on. `verify --reference` therefore says "violated" for them.

## Leads

- In `simulate`, a lender's single burst of 10 s gave a cycle of 92%, and two opposite ramps over three cycles gave 94%.
- In `simulate`, interactive traffic that alternates every 10 s lost 19% beside its own slice's bulk.
- One random network had 85% of its interactive traffic within the bound after a link failure, with almost no loss in any class.
- Seed 702 had one second with a starved bulk pair, and one with 9% of a headend's interactive traffic above its bound. A router logged gRPC's `ExecuteBatchError` in `SendRequest`.
- By the code, a frozen slice also stops lending for good after its relay restarts or its readings stop.
- By the code, a recalled share stays until the next publication, even if the burst has ended before any round priced it.
- Not tested: `--gnmi-reads`, power losses, slow disks, large clock offsets, and rogue controllers.
