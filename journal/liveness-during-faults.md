# Checking liveness while faults last

**Partly reversed.** The day of faults now has [longer parts, in which every fault ends](measuring-a-day-of-faults.md).

## Problem

Version 0.3.0 passed 105,000 [fault schedules](fault-simulation.md), yet a slice could admit nothing for 19 minutes while its controller was up.
The schedules tested liveness only after all faults had ended, so stopping traffic was always a way to pass. The `limits` invariant had also
been relaxed from 1 s to 4.5 s, and several kinds of clock fault were never drawn.

## Options

| Option | Outcome |
| --- | --- |
| A deadline after each fault, under all faults | Not built. No deadline holds while messages are lost at random. |
| A deadline from the last change of any fault, suspended for a cycle after each random loss or delay | Chosen. On the logic of 0.3.0 it failed 9 of 60 ordinary schedules, but the premise of `progress` held only 79 times in them. |
| The same, in schedules with 300 s cycles and only machine faults | Added as `--machines`. It failed 47 of 60, with 791 checks. |

The checker compares the true state after each event with the previous one: the running and paused processes, the failed links and the blocked channels.
A new kind of fault therefore needs no code to restart a deadline.

Planted bugs used to be sought in the first 500 seeds of the general schedules. Each change of timing moved the rare detections, and one took 71 s to find.
Each bug now names the faults that expose it, and a schedule draws only those. Four bugs stayed too rare, and have scripted executions instead: waiting for every neighbour,
slow detection of a pause, a missing revocation of loans, and a missing bridge that overloads a link. A controller that revokes a router without waiting
for the neighbours' echo was not detected in 26 schedules, and is not among the planted bugs.

## What it found

| Finding | Outcome |
| --- | --- |
| A router resumed from a suspend that had stopped its clock, and forwarded by an expired plan (13 of 600 schedules). | Fixed: no bundle comes up between clocks that disagree. |
| A time daemon's slew of 8% also moved the boot clock. One arc had allowances of 133% of the share. | Fixed: the node clock counts on the raw clock. |
| Restarting routers adopted the stale time of one resumed neighbour, against all wall clocks. | Fixed for one suspend; see below. |
| A clock stepped by 1.8 s back and forth without end. A small error at a start spread to each router that restarted. | [Fixed](node-clock.md). |
| A router that could not confirm its clock counted as connected, so its slice waited for it. | Fixed. |
| A controller that started 1.9 s behind refused one router for good. | Fixed. |
| A reconnected controller kept its retry backoff, and a router that had just fallen back got an empty allowance. | Fixed. |

## Errors of the checker

- To pass a suspended router, `lease` excused every router whose neighbours had its links down. That hid the planted bug in which policies never expire.
  The excuse now applies only if the router's clock is behind.
- The reachability of an arc was computed from the running routers' down links. When a neighbour crashed, a paused router seemed connected again.
- `continuity` failed in the instant between a plan's expiry and the timer that installs the bridge.
- `floor` began with a deadline of 5 s, and failed 16 of 60 schedules. The protocol's own bound was 5.75 s after a synchronization, so the deadline was 7 s for a while.
  The bound is now lower, and the deadline is 5 s again.
- `continuity` did not apply for 5 s after any router's fault, so healthy routers could stop at each reboot of another. The new invariant `containment` has no such gap.
  It failed 3% of the first schedules: running routers stepped their right clocks when a neighbour came or went, and a first phase could take a router's whole allowance.
- A blocked channel lost a router's statuses for good, although a real stream repeats them. A controller without standbys then missed a restart until its next poll.

## Open findings

Fifty of the first 10,000 schedules violated an invariant. Seventeen of the first 4,000 were replayed, and had these causes. The seeds were for `--mixed`, and now draw other schedules.
The fixes are in the entries on [the clock](node-clock.md) and on [revocation](revocation-and-takeover.md#revoking-healthy-routers).

| Cause | Count | Seeds |
| --- | --- | --- |
| Two neighbours resume from one suspend that stopped their clocks, and use expired plans on the bundle between them. To them it looks like a step of the wall clock, which must not stop traffic. | 7 | 1600570, 2100710 |
| After two overlapping suspends, every node adopted a time 39 s behind, although every wall clock was right. A later fix ignores the clocks of buffered updates. | 1 | 1000682 |
| Two starting routers with one clock error confirm each other. | 2 | 1900080, 2100020 |
| A drifting wall clock pulls a node clock 20 to 40 ms past the tolerance, when its peers are at the edge. | 3 | 1600331, 1500790 |
| A connected router is revoked and admits nothing. In the two cases that were traced, two instances campaigned within 0.1 s, or a returning controller repeated an old revocation. | 4 | 2100339, 2100274 |

Twelve more violations of `lease` were replayed, and had the first or the third cause. The one violation of `fencing` (1601818) is a bug of its own. A router with a lost store
corrected its clock, and announced a higher sequence without writing it. After a crash it took its intact store for a rollback, erased it, and so forgot a fence. That is fixed.
Two violations of `progress` (1501554, 1501939) and one of `takeover` (2101039) have a clock that is 0.2 to 0.6 s outside the tolerance and stays there.
In 1901344 (`takeover`), a router counted a dead leader's queued heartbeats. Seed 1001022 (`floor`) no longer failed when it was replayed.

Some seeds that failed on one machine passed on another, with a slightly later commit. The commit is the likely cause: all draws come from one generator, so one more message changes every later fault.
Twenty-five mixed schedules gave identical histories with another hash seed, in reverse order, and with numpy's AVX2 and AVX-512 code switched off. Another processor was not tried.

Version 0.3.0 listed cases that it did not draw. In 60 schedules of `--shares` and `--migrations`, a router's clock stepped by 1 to 5 s in 9, a clock drifted in 36, a controller's clock was wrong in 18,
and two routers shared a large error in 5. Share messages were replayed to a restarted router in 11, and a migration had to be finished after the faults in 20.

Two findings remain. A generation that survives only on a returning router, or in its input buffer, still revokes healthy routers until their next plan; `containment` exempts that case.
And a revocation has [a gap of one flooding time](revocation-and-takeover.md#revoking-healthy-routers).

`--real-planner` violated `quiescence` in 7 of 48 schedules, because a controller replanned on most reads while a site was down. Its trigger has since been changed. One violation of `containment` in those schedules was not traced.

A second campaign of 18,000, from seed 9000000 on commit ed03c8c, had 12 violations. None is fixed, and any change of timing makes a seed draw another execution.

| Invariant | Seeds | What the trace shows |
| --- | --- | --- |
| `division` | 9008907 | A router returns with a restored store during a migration, a neighbour adopts its selection of deployments, and the shares sum to 1.8 |
| `durability` | 9014098 | A router erases its store just after a restore of snapshots |
| `recovery` | 9017907 | not traced |
| `liveness`, `progress` | 9002347; 9006494 | not traced |
| `containment` | 9007172, 9007537, 9017650 | not traced |
| `clock` | 9002572, 9010390, 9011426, 9011687 | not traced |

A profile found no cheap gain in speed. The checks take a quarter of the time, and no function of theirs over 7%.

## Measuring a day

The first per-fault figures showed recoveries of 230 s after a controller was killed, which costs nothing. The loss came from the next cycle's change of traffic,
which exceeds 1% until the headends have measured it. The times per kind of fault are therefore taken on constant traffic.

One simulation of the day advanced by a cycle every 20 to 40 s, because one process simulates the share protocol of all 180 routers, and one router's
failure floods about 17,000 updates. The heal of a partition takes about six minutes. The day is now 36 independent parts of 8 cycles. No fault starts in a part's first cycle, and a fault
that would outlast its part does not end, so the day has fewer heals than starts. [A later entry](measuring-a-day-of-faults.md) reverses that.

The [audit of 0.3.0 on separate machines](audit-of-dynamic-shares.md#a-third-round-on-virtual-machines) is a record of its own.
