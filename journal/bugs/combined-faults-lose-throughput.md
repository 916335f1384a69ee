# Cycles under combined faults carry under 95% of central

**Found by.** A model that [audited machine faults](../audit-of-machine-faults.md) on 0.4.0. Another repeated those audits, and listed each router's loss by the second.
Four causes were fixed. **The promise is still missed.**

## Runs

All ran on four cores of a machine with a load average of 45 to 100, and an audit alone needs three. Routers were often short of CPU time, most of all in the runs beside tests.
So the figures cannot be compared with each other or with 0.4.0's, and they do not show what the fixes gain. Each is the worst judged cycle, of central.
In the supervised run in cycles of 300 s, routers measured 138.8% after a member's failure, while their timers were over 1 s late. The replay of their policies has no overload, so the emulated flows were late.
No other run had a link above 100%.

| Audit (seed) | Cycles | At d2ec2f7 | With fixes |
| --- | --- | --- | --- |
| `random` (226) | 20 s | 64.7%, beside tests | 79.1%; 64.7% beside tests |
| `random` with commands (226) | 300 s | 71.0%, beside tests | 90.5% |
| Supervised (414) | 20 s | 74.9%, beside tests | |
| Supervised (215) | 20 s | | 86.0% |
| Supervised (215), 18 cycles, 10 polls per second | 300 s | 94.5%, in a share outage; 1 of 18 cycles misses | |
| The recorded faults of `random` (226), simulated | 20 s | 90.6%; 2 of 24 cycles miss | |

## A regression from 0.4.0

`random` (226) ran in cycles of 20 s on 0.4.0 and on the later code at the same time, each on four cores of a shared machine. Both drew the same faults, within a second of each other until cycle 14.
One version of `verify` judged both. This is one run of each.

| | 0.4.0 | Later code |
| --- | --- | --- |
| Worst judged cycle, of central | 94.2% | 85.3% |
| Judged cycles below 95% | 1 of 9 | 4 of 9 |
| Cycles 6, 9 and 11 | 94.2%, 95.6%, 95.7% | 91.0%, 92.4%, 85.3% |
| Whole run | 96.7% | 95.3% |
| Worst of all cycles | 80.4% | 84.8% |
| Restarts without a plan or traffic after 5 s, by each version's audit | 2 of 30 | 11 of 30 |
| Warnings that a router is short of CPU time | 1 | 17 |

**Cycle 11.** Three routers restarted at 214.8 s. On 0.4.0 all grants had arrived by 219 s. On the later code, timers were up to 2.5 s late, and four routers reduced their share work to once in 2 s.
At 220.8 s all policers moved at once, which we read as the revocation that follows `GRANT_TIMEOUT_S` (3.5 s); no event records one. No loan moved until the floor's lease ended at 246 s.
The largest headend got its plan at 224 s instead of 218 s, and then lost 22 to 32% of its traffic instead of mostly 2 to 13%. An earlier run has the same gap.

**Cycles 8 and 9** have such a gap from 173 s to 191 s, when a restarted router's grants took 6.0 s instead of 2.3 s. **In cycle 6**, returning routers admitted traffic 1 to 2 s later.
0.4.0 has the same timeout, and loses as much on a ring when it is exceeded. The later code exceeds it more often.

**CPU time.** The audit's seconds 25 to 85 were repeated on the same four cores. All processes used 155 s on 0.4.0, and 178 s and 185 s on the later code.
In profiles of four routers, pricing took 2.2 times as long, refits 1.7 times, and the static routing within pricing 3.6 times. The last is three quarters of their added time.
Since a7a70fd8 a relay takes [up to 60 steps](../bounded-retention.md) of that routing for new rates, where it took 3. It repeats them at each change of link state, and forwards no grant meanwhile.
The effects of the lower floor, the heal delay and the plan budget were not separated.

**An attempt, not merged.** `SliceBidder` gave the extra steps only to rates that differ in value, and not after `set_capacity`. In one repeat of those 60 s the static routing took 2.0 times as long as on 0.4.0.
There was 1 warning of CPU time, after 7 and 5 without the change and none on 0.4.0. The total stayed at 179 s. Neither the whole audit nor `benchmarks.share_guarantee` ran with it.

### After the fixes of late grants

The audit was repeated with [those fixes](late-grant-stops-loans.md), one run after another on four cores of a shared machine. **The runs do not show that the regression has ended.**

| Code | Machine's load | Worst judged cycle | Judged cycles below 95% | Slow restarts, of 30 | Warnings of CPU time |
| --- | --- | --- | --- | --- | --- |
| 0.4.0, judged by its own `verify` | 26 | 86.5% | 2 of 15 | 1 | 0 |
| Before the fixes | 44 | 70.3% | 5 of 11 | 10 | 13 |
| All but the limit of 9 steps | 39 | 82.3% | 3 of 9 | 11 | 26 |
| The same, with other fixes | 32 | 85.6% | 6 of 11 | 11 | 9 |
| All, while other tests also used those cores | 91 | 84.7% | 3 of 10 | 13 | 96 |

In the last run, no restart was slow before cycle 10. Later, routers stalled for up to 17 s, and `verify` also reported two other violations. A router kept a plan 2.4 s past its lease, which was not traced.
And rate limits exceeded the shares by 7% of a link, although no link was above 100%. A controller had revoked a stalled router, and given its allowance to another of the slice.
An overloaded router takes no stall under 20 s for a pause, so it kept its policies for 3 s after it resumed. That is open, without an attempt; `tests/router/test_overloaded_stall.py` is an expected failure.

The third run had policer drops at a restarted owner, which is a known issue. The third and fourth had 2 and 6 reports of a changed allowance. Those 6 were all on the arcs of a router that had just returned,
with an allowance of 0 in one of the two samples, as the delay after a reconnection gives.

A further run with all fixes had four cores of its own, on a busy machine. Its worst cycle had 81.9%, and 6 of 11 were below 95%. The other four promises held. **The regression is open.**

## The baseline

It carries no traffic of a router that is down or has not started, with [one exception](merged-states-raise-baseline.md) that cost one cycle one point. It does reroute in no time,
and has neither shares nor freezes. In the first run's worst cycle the policies carried 80.0%. The starved emulator measured 64.7%, and the worse figure counts.

## Where the traffic is lost

| Cause | State |
| --- | --- |
| [A relay's short overload ended its loans](short-overload-ends-loans.md). | fixed |
| [One slow router made the leaders alternate](slow-router-alternates-leaders.md). | fixed, unless all are slow |
| [An even partition ended all loans](even-partition-stops-loans.md). | fixed, except in a side of under half |
| No loan moves for 14 s after adjacent routers stop. This caused the simulated 90.6%. | open |
| A router that restarts just after another has stopped is on the floor for 2 s. This caused the simulated 94.9%. | open |
| On starved CPUs, a router that returns takes 5 to 25 s to get its grants and plan, and so does a heal. | open, except for [the waits of overloaded routers](late-grant-stops-loans.md) |
| [One late grant stopped all loans for 18 to 26 s](late-grant-stops-loans.md). | now about 4 s, or 13 s beside a dead router of the slice |
| A frozen slice keeps the paths and shares of the fault during which it was frozen. Two routers lost half of their traffic until `unfreeze`. | conflict with the freeze |
| Static shares, a share outage or a relay's lasting overload leave shares idle. | [no static shares avoid that](../static-share-limits.md) |
| After [a late first start](../late-first-start.md), a router admits nothing until its slice is fenced. | it cannot tell that from a lost disk |

The waits of 14 s and 2 s protect promise 3. Routers that seem to have stopped may only be cut off, and may send by their old grants as soon as a link heals.
[A wait of 2 s for a region](../causal-resets.md) was tried before, and was unsafe.

| Attempt, on a ring in cycles of 20 s | Adjacent routers stop | The 20 s after a partition of 5 s | Violations in 30 one-sided partitions |
| --- | --- | --- | --- |
| None | 88.5% | 99.0% | not run |
| A wait of 2 s | over 95% | 99.0% | 2 |
| Also holding a link down for 1 s if it reconnects a region | not run | 94.3% | 0 |

The safe variant thus moves the miss to short partitions, and routers of 0.4.0 would not hold their links. It was not kept.
A wait of 1 s for a single router raises the other case from 90.9% to over 95%. But the 2 s are one flooding bound in each direction, and the policers' safety depends on both, so that was not kept either.
These waits do not shrink with the cycle: on a ring they cost 9 to 12% of 20 s, and keep the promise in 300 s. But `random` restarts about 20 routers in its first 300 s, and that cycle misses too.

## Tests

`tests/test_combined_faults.py` has an expected failure for each open cause but starved CPUs and the last, whose test is in `tests/controller/test_interim_routing.py`.
