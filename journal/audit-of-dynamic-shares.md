# An audit of dynamic shares, classes and replicated commands

A model that wrote none of the product extended [the earlier audit](promise-audit.md). It trusts only what clients receive.

    python -m experiments.promise_audit --run OUTPUT_DIRECTORY --seed 105 --cycles 26
    python -m experiments.promise_audit --observe CLUSTER --operate 0 1 2 3 --migrate-to DEPLOYMENT
    python -m experiments.promises.mutations CLUSTER

Each cluster has 20 routers in 4 slices, with classes, at peak load, in uncompressed cycles of 10 s. Every minute the slices' traffic
shifts by 30%. Operators use the command line.

| Further promise | Check on the record |
| --- | --- |
| No capacity is granted twice | the largest shares that the slices use at one instant sum to at most 1, and so do all allowances |
| Grants return after a fault | 20 s after the last outage, every router holds a grant of every arc |
| Interactive traffic is served first | no lower class uses an allowance that could carry 1% more of it |
| A confirmed drain or freeze holds | no rate limit depends on the link; frozen paths do not change; every connected router stores the record |
| A confirmed share mode or migration step holds | every router that admits traffic has it |

Not checked: added circuits, the latency bound, default against bulk, and states shorter than two polls. Site drains, other circuit changes and
planted bugs came with [the second reading](#a-second-reading). The scenario's rogue controller sent no excess traffic in the first two rounds, through a bug that was fixed afterwards.

## Runs

- **One machine** (seed 105), at a load average near 60 on 32 cores: the earlier audit's faults, with drains, freezes, migrations and mode switches.
- **Seven virtual machines** with TLS and round trips of 70 to 120 ms, which carried three clusters: one without commands (seed 101), one with
  all of them (102), and one with drains and freezes (103). The faults, in order: a power loss, a one-way partition of 20 s, a pause of 8 s,
  a power loss with restored disks, a clock 20 s ahead, a power loss with empty disks, 10% packet loss, and a partition of 50 s during which
  another clock is 30 s behind.

Each ran once before the first three fixes below and once after. In neither round did a client see an overloaded link, a share granted twice, an older
plan after a restart, or a lost drain, mode or migration step. The second round has 129,312 router replies.

## Findings

| Symptom | Cause | Fix |
| --- | --- | --- |
| Policers dropped up to 1.6 Tbps of conforming traffic at one router. | After a restart or a clock step an owner policed at the floors, while headends still held its grants. | It keeps the shares in force, or starts with the provisioned ones. Seed 101 lost 13,633 Gb this way before, and 4 Gb after. Passing everything would not confine a rogue slice. |
| Single replies showed rate limits up to 1.3 Tbps above the allowance. | Reading the clock caused a refit, and the reply paired its allowance with the earlier policies. | The refit reaches the data plane first. |
| Reported policer drops ignored a change of share alone (by reading). | Only loads were compared. | Drops are compared too. |
| `verify` reported a link at 236%, where routers measured at most 99.7%. | It left one member out of a partition, because that member's scheduled failure overlapped it. | The member follows its bundle. The same logs give 99.8%. |
| An owner whose clock was 30 s behind assigned its links again after 2 s. No headend accepted those grants. | It took acknowledgments of its grants from before the step for those of its new one. | It ignores an acknowledgment that is later than its last revision. |
| `verify` reported rate limits 29% of a link above the shares. | A restored router started in static mode, and its log did not say that it had forgotten its grants. | It says so in every mode. |
| After a power loss, 380 grants were missing for 33 s, 12 s of them without another fault. | Probably a restarted relay that did not find its members. | Fixed meanwhile by 4769255. In the second round grants returned within 3 s of the restart. |

I changed four of my checks after seeing records. The class check allows a restarted router its metering delay. A router that was on its
safe plan may receive the frozen paths. After a clock step the bridge may last until the lease has ended on both clocks, as documented.
A passive observer does not expect current plans during a partition.

After the last fix, the audit on one machine was repeated on seed 106, for 20 cycles, with owners' checkpoints and a working rogue controller. Its 39,073 replies
show no violation of promises 1 to 4, and no policer drop of a healthy slice. One of 12 cycles was below 95% of central, at 91.1%. The check of frozen paths
flagged one reply: a site that was cut off since before the freeze got its first plan after the heal. The virtual machines were not run again.

## The upgrade

A cluster of 9beb04d on the same machines (seed 104) got a drain and a freeze from the old commands. Its 28 nodes were then upgraded 3 s apart,
with a second drain halfway, and switched to dynamic shares. In two runs every router resumed its plan, the drains and the freeze held, the worst
link was at 99.7%, and `shares dynamic` was refused while versions were mixed. `verify` read the mixed logs.

While versions were mixed, 44 of 16,800 replies in each run showed policer drops of up to 7 Gbps, for under a second each. No allowance was exceeded.
The probable cause is that old routers do not read a new controller's causal context, so the emulation counts replaced flows.
One cycle, with three router restarts, delivered 94.7% of central.

## A second reading

Another model, which had written none of the product, reviewed the changed checks and repeated the audit on one machine.

| Changed check | Verdict |
| --- | --- |
| A restarted router's metering delay | Sound: it has no measurement yet. |
| Frozen paths | Too loose: any `safe` or `empty` reply excused new paths. Now the controller must also have had an outage. |
| Leases after a clock step | Too loose: it let a plan, not only the bridge, outlast its lease on a slow clock. A plan must now end on both clocks. |
| Current plans, for a passive observer | Too loose: an outage of any node excused every slice, so isolation could not fail. Now only a partition does. |
| Allowances | It had no cases in a run with a migration. It now skips only open migrations: 17,125 cases on seed 111. |
| `verify`'s test of a restarted owner | The new flag is sound, but one of four bugs planted in the replay passed: its 71 Gbps also exceeded the capacity. Now all four fail. |

The stricter checks find nothing new in the saved records of seeds 102 and 103. Sixteen mutations of one node's replies each fail their check.
The mutation of leases was first missed on seed 111. It had changed only the few `bridge` replies; extended to `safe` ones, it fails on seed 103.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An upgrade on one machine (seed 114) had policer drops in 103 replies, and `verify` failed with a link at 103.9%. | The causal context had moved to metadata, which 9beb04d neither sends nor reads. | Nodes also use the old fields with an old peer. The same seed then had no drop and no link above 100%. |
| Seeds 101 and 103 delivered 78 to 81% of central for three cycles. | A clock stepped during a partition. Its owners granted nothing for a lease, since the other side could not acknowledge. | They repeat their last grant. Treating it as an ordinary reservation would allow later revisions, which a stale acknowledgment could release. |
| `verify` reported false excesses after clock steps. | Shares and rate limits were dated on the wrong clock. | Routers log each step, and the replay undoes a reversed one. Timestamps alone do not say which side of a jump was right. |

The last two have tests that failed before, and ran on separate machines only in the third round. With the second, 300 fault schedules had no violation.

| Run, with site drains and resized or retired circuits | Replies | Promises 1 to 4, commands | Cycles below 95% of central |
| --- | --- | --- | --- |
| Seed 111, before these fixes | 50,185 | no violation | 2 of 13, the worst at 75.1% |
| Seed 112, after them | 35,339 | no violation | 0 of 11, the worst at 95.4% |
| Seed 122, after them, without node faults | 19,876 | no violation | 0 of 26, the worst at 95.6% |

The 75% is one wiped router with 30% of the traffic. It admitted nothing for 15 s, while its slice's only other router was paused.
The audit's own bound on throughput ignores drains and circuit changes, so it flags cycles that `verify` passes.

I also ran an upgrade (seed 124) and a cluster with restarts (121) together on four cores, which was too few: restarts took over 10 s and overlapped.
No check failed, but the worst cycles delivered 52% and 46% of central.

## A third round on virtual machines

93942c7 ran once with the second round's faults, beside an upgrade on three more machines. In 81,989 replies no client saw an overloaded link,
a share granted twice, a violation of promise 2 or 4, or a lost command. `verify` nevertheless failed promise 3 in every cluster.

| Cluster (seed) | Replies | Promise 1, by clients | `verify`: rate limits above the shares | Cycles below 95% of central |
| --- | --- | --- | --- | --- |
| No commands (131) | 21,828 | no violation | 1.4% of a link in cycle 8; a link at 101.0%, which also fails promise 4 | 4 of 20, the worst at 84.7% |
| All commands (132) | 21,694 | 16 stale replies, 2 with policer drops | 0.2% in cycle 23 | 7 of 22, the worst at 88.9% |
| Drains and freezes (133) | 21,729 | no violation | 1.8% in cycle 8 | 11 of 21, the worst at 78.7% |
| Upgrade (134) | 16,738 | no violation | 0.6% in cycle 23 | 2 of 19, the worst at 93.7% |

- **The excesses were not diagnosed then;** [both kinds were later reproduced](incomplete-logs.md) as errors of the replay. Promise 3 holds in all other cycles. Cycle 8 has the power loss with restored disks, and those routers' logs
  lack records. Cycle 23 came after the clients stopped, while the logs were copied from running nodes. Either may be an error of the replay.
  Their times support that. Those of cycle 23 begin in the last 50 ms of the longest log, after most other logs have ended. Those of cycle 8 begin
  about 0.5 s after the last records of the three routers that lost power, and 4 s or more before they restart. `verify` should not judge an
  instant for which it lacks a router's state.
- The stale replies came 18 to 22 s after a partition healed. A slice had been frozen during it, and its routers accepted no plan until the unfreeze.
- The first policer drop was at a router that had just restarted with an empty disk.
- `verify` also fails promise 2 for the three restored routers of seeds 131 to 133, by design.

## Open

- **Promise 5 is missed under these faults.** In the second round 4 to 9 of about 26 cycles on the virtual machines were below 95% of central.
  Most of those without a clock step hold a restart of several routers or the end of a partition. The upgrade of seed 114 had two, the worst at 93.3%.
- **An owner without its checkpoint grants only floors while any other router is unreachable**, for up to one lease. With two routers wiped and a third
  paused, 56% of the traffic was delivered.
- **Such an owner also drops traffic above the provisioned shares** for a few seconds: up to 404 Gbps. A policer that passes excess traffic
  into idle capacity would avoid it, and was not built.
- **`verify` can report an excess that no client saw** after a clock step that the next one does not reverse. Controllers do not log their steps.
- At a migration's commit a frozen controller once reported that it was not frozen, in one reply. No frozen path changed.
