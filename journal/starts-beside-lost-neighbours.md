# Starts beside lost neighbours

[The last audit](audit-of-local-recovery.md) had a cycle at 75.7% of central, since routers that started beside a paused one waited up to 10 s for it.
The wait was multiplied by the thread's CPU slowdown over its whole life, which a group's start raises for a moment.

## The changes

1. The slowdown covers the last second, so the wait ends when the machine has recovered.
2. It does not apply to a neighbour that any router reports as down: that router runs without it.
3. A minority of neighbours that is also cut off from all the others is not awaited at all, which saves 1 s.

Rules 2 and 3 first shared the stricter condition. That failed with seed 827: two starting routers still advertised their links to the dead one as up, and waited 7.7 s.
The gain of each rule alone was not measured.

## The audit

`python -m experiments.promises.drills random OUTPUT --seed N --cycle-seconds 20`, unchanged. Each row is one run on a shared machine.

| Seed | Cores | Code | Worst judged cycle | Restarts over 5 s | Slowest, s |
| --- | --- | --- | --- | --- | --- |
| 828 | 3 | The last audit | 97.0%; **other slices 71.8%** | 6 of 36 | 10.3 |
| 828 | 3 | All three rules | 97.0%; other slices 97.4% | 2 of 36 | 5.1 |
| 827 | 3 | The last audit | **89.2%** | 1 of 38 | 5.2 |
| 827 | 3 | All three rules | **87.9%** | 0 of 38 | 4.9 |
| 929, new | 3 | All three rules | 95.1%; **other slices 91.8%** | 5 of 38 | 6.3 |
| 828 | 2 | Rules 1 and 2, two runs | **91.7%, 93.8%** | 14 and 16 of 36 | 10.8 |
| 827 | 2 | The shared condition | **76.3%** | 20 of 38 | 11.7 |

So promise 5 holds with seed 828, and is still missed with the other two. A run of the old code on two cores was spoiled by another job, so there is no alternating comparison.
Two cores are too few: the audit's polls alone make the routers use 0.7 of a core. Promises 1 to 4 held in every run, where exercised.

In the run of 827 on two cores, the hub was back for 2.8 s before its own arcs left the floor. A restarted owner grants nothing until every slice has acknowledged its reset,
even after an outage so long that nobody can be using a loan on its links. That is the next thing to change.

## 45 routers of `backbone`

`experiments.fault_costs`, seed 6204, 10 cores per cluster, cycles and outages of 14 s. The versions alternated three times on an idle machine, with two outages and one restart of all routers each time.
The new version also had a fourth rule: a returning group waits for only most of its neighbours. In one trace a starved hub had delayed a fifth of the group by 3 s.

| Median (range) | Before | With four rules |
| --- | --- | --- |
| 45 stop, s | 6.3 (5.3 to 6.7) | 6.1 (4.4 to 6.9) |
| They return, s | 10.9 (10.4 to 12.0) | 10.7 (9.9 to over 13) |
| Their loss, Tb | 2,092 (1,962 to 2,370) | 2,085 (1,900 to 2,525) |
| All restart, s | 10.1 (9.8 to 10.7) | 11.7 (10.7 to 11.9) |
| The same from the last process's start, s | 6.3 (6.0 to 6.6) | 6.9 (6.6 to 7.4) |

The fourth rule gained nothing and was dropped. A restart of all may be 0.6 s slower, within its target of 20 s. The targets for the 45 routers remain missed.

A return saturates the cores for all of its 10 s, and no leaf function has over 5% of the routers' time. Its stages are in sequence: starts until 3 s, heals until 6 s,
first plans until 8 s, grants on the returned arcs until 9 s, and a last rollout. A pause is dominated by the revocation, whose echoes take 3 to 5 s, and which every cycle repeats.
