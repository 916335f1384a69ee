# Checking the protocol by simulation

**Partly reversed.** The method stands, but three of the fixes below do not. Controllers [store no ledger](rolled-back-stores.md#controllers), a paused router is
[detected within a second](failure-detection.md#later-a-hold-time-under-one-second), and a change of share mode [waits for no owner](../docs/design/share-transfer.md).

## Problem

The rollout rules were argued on paper, and a cluster of processes reaches a few interleavings a
minute, none of them repeatable. A separate formal model would check the rules and not the code.

## Design

One engine drives the real cores for `geltrun simulate`, the overload benchmark, random schedules and
exhaustive exploration. They differ only in an `Environment`, which draws each delay, loss and crash.

- **One world per slice.** Slices exchange only link state, so the other slices' sites are relays of
  advertisements. Workers share nothing, which makes the trace independent of their number. The cost
  is that a backbone run keeps only 8 cores busy: 114 s of a simulated day's 161 s on 16 cores.
- **An adversarial planner.** A schedule costs 0.11 CPU-seconds with it and 2.2 with the solver on the
  demo network. It also moves the whole share in every cycle, which the solver avoids.
- **Exploration by replay.** Hashing states would need snapshots of the cores and an abstraction of
  time. Replaying with a bound on the number of faults needs neither, at 21 ms an execution. It does
  not scale: 404 executions for one fault, 100,480 for two.

## What it found

| Finding | How | Outcome |
| --- | --- | --- |
| A partial grant alternated between two values one ulp apart, so a router got a new plan every round trip. | No invariant failed. One schedule had 19,638 events against a mean of 1,260. | Fixed. The new quiescence invariant failed 88 of 5,000 schedules before the fix. |
| Each slow router's acknowledgment sent a new plan to every other router. | A profile of the overload benchmark: 31 plans per router and cycle, where 2 are needed. | Fixed. In a trial, a minimum gain per grant gave 3.8, and a silence timeout of 45 s instead of 10 s then gave 2.3. |
| With clocks at opposite extremes, one router went safe in the instant that another began its bridge. | Share, 3 of 2,000 schedules. Offsets are drawn at the extremes two times in three. | Fixed by a margin for timer lateness. |
| A deposed instance regained a quorum through a router that lost its disk, and its successor ignored the lower election ID. | Share, seed 53963: 1 of 100,000 schedules, after 20,000 had passed. | Fixed: after recovery, any unrecorded election ID invalidates the ledger. If another router is still unreachable then, the slice waits one more lease. |
| A router restored from a backup forwards by its old plan. | Share, 6 of the first 500 schedules. | A limit. The router cannot tell this from a restart, after which it must forward. |
| A second instance on a copy of a live ledger trusts it. | Share, 2 of 3,000 schedules. | The store now detects a copied file. A block-level clone is a limit, and is no longer injected. |
| A controller and a quorum of its routers roll back together. | Share, seeds 61107 and 69920. | A limit. Distrusting the ledger at each restart would close it, but one unreachable router would then cost every restart a whole lease. |

The last three were [addressed later](rolled-back-stores.md), which changed every seed's schedule.

Exhaustive exploration found nothing that the random schedules had not. Seed 53963 needs a second
instance, a pause, a partition and a lost disk over nine cycles, far beyond a bound of two faults.

## Is the checker sensitive?

Schedules, of the first 200, in which each planted bug broke its invariant, under the first version of
the generator:

| Planted bug | Schedules |
| --- | --- |
| no shrink phase | 181 |
| no fencing | 103 |
| allowance released before the acknowledgment | 80 |
| no bridge | 50 |
| acknowledgment before fsync | 43 |
| safe plan at once after a lost disk | 31 |
| lost ledger trusted | 13 |
| clock error ignored | 12 |
| no quorum | 0 |

The guess that independent partitions and second instances would combine into a split brain was
wrong. With a dedicated fault that divides the routers between two instances, the last bug is caught.

`geltrun verify` was also run on schedules without a planted bug. With equal clocks it agreed with the
invariants on 299 of 300. With clocks 1 s off it reported a violation in 13 of 100: logs carry node
time, so an offset can move a repair out of a link failure's first second.

## False alarms of the large campaign

Twelve schedules violated `capacity`, `limits` or `recovery`. Their traces show four errors of the
checker. The product's code did not change, so each seed still draws the same schedule.

| Invariant | Seeds | Cause | Correction |
| --- | --- | --- | --- |
| capacity (140%) | `--shares` 4387 | A migration skipped a drained, paused router. Its neighbours had its links down, and so sent it nothing, but the checker read only the paused router's stale view. | A hop needs a link that both ends have up, as in the data plane. |
| limits | `--operator` 1349, 1631, 15641, 17255, 23568, 36273, 55077; `--shares` 21275 | A link failed when both its ends, or a router on every flooding path, had been paused for less than the hold time. No message could reach the headend. | Only then, the failure counts from 1 s after the hold time. |
| recovery | `--operator` 50884; `--shares` 18437 | After a disk loss, a new leader's plan had a lower version than the lost one. The router stored it and crashed before logging it, so the checker took it for a rollback. | A plan stored after the acknowledged one is current. |
| recovery | `--shares` 34691 | Two opposite clock steps left a rounding error of 5e-13 s, on a clock at the limit of the tolerance. | A tolerance of 1e-9 s. |

The `limits` case is also a real limit of the product: the rest of the bundle can be overloaded until
the pause is detected, for up to 3.5 s. Meeting 1 s would need a hold time below 1 s, at which a router
that is briefly short of CPU would lose all its links. That was not built or measured.

`tests/lab/simulation/test_invariants.py` scripts each correct execution, and beside it a faulty one
that the corrected invariant must still detect.

## A real overload in the next 500 schedules

`--shares` 700247 loaded a link to 140%. Under static shares the owners keep granting, and a migration
does not wait for them, since no headend uses a grant. A switch to dynamic shares 2 s after a migration
made one headend use a grant of the old deployment (0.9), while another still used its new static share
(0.9). The switch now waits until every owner has granted the provisioned shares, as the switch back
already did. An owner can grant those only after the larger grants have been released.

Two alternatives were not built. Capping grants at the provisioned share during the transition would
leave the new deployment's floors unreserved. Waiting in every migration would make static shares
depend on the share protocol, for which they are the fallback.
