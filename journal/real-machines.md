# Auditing a run on 196 machines

`backbone` (seed 101) ran at commit 9a955f0 with each node on its own one-core machine: mutual TLS,
four regions with round trips of 50 to 250 ms and 0.1% loss, and 32 peak cycles of 15 s. The auditor
was a model that had written none of that commit. `python -m experiments.audit_record DIRECTORY`
shares only the file readers with `geltrun verify`. Times are seconds after the epoch.

| Time | Injected fault |
| --- | --- |
| 90.4 | power loss on 12 routers |
| 126 to 168 | their disks capped at 20 IOPS |
| 166.2 | power loss on the same 12 |
| 215 to 250 | full disk on one router and one controller |
| 260 to 290 | three routers' clocks stepped by +0.5, +10 and -10 s |
| 305 to 375 | 45 routers, two controllers and two replayers cut off, silently |
| 394 | one controller's machine destroyed; its log was copied at 390 |

## The promises

| Promise | Finding |
| --- | --- |
| Isolation | After the controller's loss exactly its 22 routers fell back. There is no reference run, so bit-identity was not tested here; see the last section. |
| Durability | Held. All 23,868 acknowledged plans are in the routers' logs, in order, with the digest that was sent. Another 44 accepted plans are in no controller's log, which matches two plans for each of 22 routers between 390 and 394. |
| Overload | Held. The highest of 63,752 readings is 99.34%, and none has a policer drop. |
| Fallback | Held. All 57 fallbacks came 0 to 4 ms after the lease's end. |
| Throughput | Violated. The audit did not recompute it independently, but replayed it with the true fault times. |

- **Power loss.** In all 24 cases a plan had been sent and not acknowledged when the router started
  again. 13 routers recovered that plan, and 11 the last acknowledged one. None lost an acknowledged plan.
- **Full disks.** The router refused one plan and failed four more writes, and rejoined within its
  lease. The controller logged no failed write, so its full-disk path was *not* exercised.
- **Clocks.** The step of 0.5 s was within the tolerance. Controllers detected both steps of 10 s at
  the next reply, and planned without those routers until their clocks returned. The router that was
  behind refused one plan, whose lease seemed too long.

## Slow and low cycles

Delivered traffic over the central baseline:

| Cycle | Reported | With true fault times | Cause |
| --- | --- | --- | --- |
| 5 | 96.0% | 99.1% | None. The power loss truncated six logs, and the outage was dated from their last records. |
| 6 | 94.7% | 95.2% | Routers took 4 to 8 s to return. Idle streams did not notice, so transit traffic was not rerouted; only 7 links were ever reported down. |
| 11 | 94.5% | 94.3% | The same, for 7 to 11 s, with 24 reports. |
| 20 | 99.2% | 98.6% | The report missed the partition's first 20 s, and with them a mean drop of 89 Tbps, most of which the baseline loses too. |
| 21 | 95.6% | 98.0% | The same, with 100 Tbps. The baseline was credited with links that were already cut. |
| 25 | 93.5% | 91.9% | The heal. Links returned in 1 to 4 s, but the last rollout took until 7.8 s. Planning took up to 2 s instead of 0.25 s, while every router pushed its whole database per change to a one-core controller. |

The latencies of 8 s are in cycles 6 and 21. A rollout with a silent router stayed open for half a
cycle, and meanwhile sent healthy routers a new plan every 0.7 s, because any change of a partial
grant counted as progress. `Rollout._is_needed` has required a minimum gain since. No promise check
noticed this loop; reading one router's log did.

The counters' difference of 66% from the replay is in cycle 5, the misdated outage. With true times,
23 of 32 cycles agree within 0.1% of capacity on every arc. The other nine differ by 12 to 56%. Each
has a truncated log (5), restarting routers (11), a stepped clock (17, 18), or routers cut off from
their neighbours and replayers (20 to 24). We did not trace those arc by arc.

## What changed

[failure-detection.md](failure-detection.md) has the changes to the routers. In the evaluation:

- Routers log when they last heard a lost neighbour, which dates a power loss (later than before) and
  a partition (earlier). This record predates that event, so its own report is unchanged.
- A controller that never logs again counts as killed, not paused.
- The supervisor reports a paused router, which counts as an outage and not as a late fallback.
- A backward clock step could delay an acknowledged shrink in the replay, or put an unacknowledged plan
  before its sending. Both are fixed; neither changed a verdict here.

A partition still ends, for the report, when routers see the links again. That favours the heal's
cycle, here by 1.6 points.

## Isolation on processes

We ran `demo` (seed 101, 10 cycles of 5 s, one deployment) without a fault, and with controller 1
killed, paused, cut off or rogue in cycles 2 to 6. By `geltrun verify FAULTY --reference FAULT_FREE`,
the other slices' 10 routers were bit-identical in every cycle of all four runs.

That was the second attempt. In the first, all four differed from cycle 4, 5 or 6 on, when we started
180 more routers on the same saturated machine. Replies then took longer than half a cycle, in the
reference too, and controllers planned without the silent routers. One of those starved runs also fell
back 1.7 s late. Bit-identity needs rollouts that finish.

## The other runs on real machines

**20 machines, before this one** (`demo`, three regions, 20 cycles of 5 s, the scenario's own faults).
All five promises held: 98.6% of central, worst link 99.0%, cycle p99 1.7 s.

**1,000 machines.** The figures are in [thousand-machines.md](thousand-machines.md). We set cycle 0 to
95 s ahead, and starting the machines took 107 s. Every node therefore took the lost-disk path at once,
which we had never tested at that size. It was safe, and it cost cycle 0. There was one attempt, so the
cycle stays in the result. We expected the new hellos to flap; two links did, once, in 20 cycles. We did
not expect a router to reach 176 MiB, twice the largest value seen on loopback.

**21 machines, after the audit's fixes** (commit 0f81866; `demo` seed 102, 26 peak cycles of 8 s), with
`experiments.promise_audit --observe` as a client on a machine of its own. The faults were two power
losses on five routers and a controller, a clock step of 10 s, a controller paused for five cycles, and a
region cut off for 36 s.

- In 27,811 replies the client found no violation of durability, overload or fallback, and no policer
  drop. All 10 restarted routers came back with a plan, which covers the changed store under power loss.
- Its isolation row flagged old plans in cycles 19 to 22. That is the partition, which it cannot see from
  outside both sides.
- Throughput was 89.7% and 86.8% of central in the cycles of the power losses, and 93.0% when the region
  returned.
- The report counted only the last of these. The power loss had dropped the controller's unsynced event
  log, so it appeared to have been down since cycle 0. Controllers now sync their log every second. That
  fix was not run on real machines.

**15 machines, after the redesign of recovery** (commit b28a731; `demo` seed 101, 52 peak cycles of 6 s; one router per
machine; three regions with round trips of 50 to 250 ms and 0.1% loss; one attempt). The client ran
`experiments.promise_audit --observe CLUSTER --operate 1 2`, so 11 drains and 12 freezes were acknowledged among the faults.

| Time | Fault | What the client saw |
| --- | --- | --- |
| 45 to 57 | five routers cut off; a controller restarts at 48; a member fails on the other side at 54 | plans for the reachable routers at 51.8; no overload at the heal |
| 78 | power loss on those five adjacent routers | all back on their plans within 4.1 s |
| 96 | a router's store restored from a copy 27 s old | `empty` at 99.4, a plan at 100.3, never the old version |
| 103 to 137 | a router's disk capped at 20 IOPS | no missed cycle |
| 120 | power loss on a frozen controller, between its two waves | still frozen; plans again at 128 |
| 135 | a controller's store restored from a copy 65 s old | no fallback |
| 151 to 183 | full disk under a router and a frozen controller | the safe plan from 174 to 185; `unfreeze` refused until 185 |
| 163 to 177 | a router's clock 10 s ahead | the bridge until 180 |
| 205 | a controller's machine destroyed; its replacement starts at 264 | the safe plan from 228 to 287, including a first solve of 17 s with no compiled kernels |

- In 34,120 replies there was no overload (worst link 98.1%), policer drop, share excess, old version, lost drain or lost freeze.
- The isolation row flagged 345 replies, all from the routers that were cut off, had the wrong clock or had the full disk.
- The client and `verify` both flagged the fallback of the router with the wrong clock. By that clock it held the bridge
  for over a second past its lease, as it is designed to.
- Throughput was below 95% of central in 5 of 32 cycles: the heal (93.3%), the two after it (89.6% and 91.4%, with a slice
  frozen on its plan from the partition), the five power losses (92.4%), and the replacement's first solve (90.4%).

The run led to two fixes, each with a test:

- **`verify` reported durability as held despite the restore.** It took the router's erasure of its own store for a lost disk,
  which excused the start just before. An acknowledgment before `fsync` would have passed in the same way. On the same logs it now
  reports that restore, and nothing else under durability.
- **A corrected clock step delayed the fallback** by the size of the step, because only the forward step moved the end of the
  bridge. I found this by reading the code behind the flag above; in the run a new plan arrived first.

**15 machines, repeated** (commit 23f53ad; the same scenario, placement and fault schedule; one attempt; 11 drains and
12 freezes acknowledged).

- In 34,219 replies there was no overload (worst link 98.3%), policer drop, share excess, old version, lost drain or lost freeze.
- The isolation row flagged 349 replies: 103 from routers that were cut off, 79 from the wrong clock and 167 from the full disk.
  `verify` held isolation.
- `verify` flagged durability once, for the restored store. The client saw that router `empty` at 99.5 and on a new plan at 100.2.
- Both again flagged the bridge of the router with the wrong clock: 6 replies, and 1.12 s past its lease by that clock.
- Throughput was below 95% of central in 4 of 31 cycles: the heal (94.0%), the two after it (90.0% and 91.9%, where the frozen slice
  had the whole settled loss) and the five power losses (93.4%).
- The replacement's first cycle delivered 81.8%, and is not counted because its controller was down. The router started at 264.1, but
  its neighbours reported its links up only at 268.3. The controller's first solve took 15 s, with no compiled kernels.

**15 machines, after the last fix** (commit eb30475; the same scenario, placement and fault schedule; one attempt). No router
received an interim routing, so this run checks for regressions and does not exercise that fix.

- In 34,149 replies there was no overload (worst link 98.3%), policer drop, share excess, old version, lost drain or lost freeze.
- The flags had the same causes. Isolation, by the client only: 354 replies (109 cut off, 78 wrong clock, 167 full disk). Durability, by
  `verify` only: the restored store. Fallback, by both: the wrong clock's bridge, 1.11 s past its lease.
- Throughput was below 95% of central in 5 of 33 cycles: the heal (94.5%), the two after it (90.0% and 91.7%), the five power
  losses (91.1%), and cycle 23 (92.1%), which is new. In that cycle a restarted router's links were down for the first 1.9 s, and slice 1
  stayed frozen on a plan computed during that outage, 415 Gbps short. In the previous run the freeze preceded the link reports.
- The replacement's first cycle delivered 84.3%, and again is not counted.
