# Speed against 0.6.0

    python -m experiments.release_comparison DIRECTORY GELTRUN_0_6 GELTRUN --seed 9811

These are all runs of the comparison of 0.6.0 (76a24948) with 6df69607, on a 32-core AMD EPYC virtual machine that ran nothing else. The versions alternated, 0.6.0 first, and no run failed or was discarded.
No run violated a promise, and no link exceeded 100%. On `backbone` that covers durability and overload; its short cycles leave throughput unproven.

**One of the eight targets is met, in two runs of three.** In the median, the targets' measures are 1.2 to 2.2 times better. The last change of the source, 9a7d1e0a, came after these runs.

| Measure | 0.6.0 | 6df69607 | Ratio of the medians | Target |
| --- | --- | --- | --- | --- |
| `fleet` without faults: cycle p99, s | 5.35, 5.48, 10.41 | 3.88, 4.62, 4.46 | 1.2 | 1.5 |
| CPU s of cycle 1 | 858, 715, 745 | 511, 498, 598 | 1.5 | 300 |
| The cycle after the `machine` fault: p99, s | 15.35, 15.42, 17.76 | 8.02, 10.15, 9.74 | 1.6 | 3 |
| `backbone`, 32 cores: CPU s when one router stops | 32, 43, 34 | 27, 28, 24 | 1.3 | 6 |
| CPU s when 45 return | 93, 97, 103 | 62, 59, 57 | 1.6 | 20 |
| 10 cores: 45 return, s | 12.3, 12.9, 10.2 | **12.6**, 6.5, 5.8 | 1.9 | 4 |
| A cut heals, s | 9.4, 12.6, 8.8 | 8.4, 4.2, 4.3 | 2.2 | 4 |
| All restart, s | 9.9, 12.0, 15.9 | **14.2**, 8.4, 8.4 | 1.4 | 10 |
| CPU s that the hypervisor withheld in the round's 375 s | 244, 37, 252 | 277, 46, 33 | | |

In the first round the new version was slower on 10 cores in four events of five. Its three clusters ran at the same time, in the round that lost most to the hypervisor.
That may be the cause, but the loss was not recorded by stage. The hypervisor also favoured the new version in the third round. The second is the only quiet pair.

## Method

`backbone` has seeds 9811 to 9813, one per round, and `fleet` 9811. Release 0.6.0 provisioned the networks, and the new commit evaluated all runs.
To fit in 45 minutes, the method differs from that of the figures on which the targets were set:

- **`backbone` has cycles and outages of 12 s on 32 cores, and of 15 s on 10.** Each event on 10 cores has a new cluster, so none suffers from [an earlier one](slow-cut-after-a-return.md). Here 0.6.0 restarts in 12 s; the 38 s on which the target was set were not reproduced.
- **`fleet` has one run of three cycles of 60 s.** Cycles 0 and 1 have no fault. The routers of every 30th site and a controller fail 1 s before cycle 2, as in the run `machine`. The CPU time of cycle 1 is that of the 60 s before the fault.

## The other figures

Seconds until 99% of the optimum / CPU s above the idle rate / thousands of messages:

| Event | 0.6.0 | 6df69607 |
| --- | --- | --- |
| 32 cores: one router stops | 0.0/32/12.1, 1.1/43/13.3, 0.0/34/11.5 | 0.0/27/10.4, 0.7/28/11.3, 0.0/24/11.4 |
| It returns | 0.5/16/5.7, 0.6/19/5.8, 1.0/38/7.6 | 0.4/18/7.0, 0.7/18/7.6, 0.5/19/7.5 |
| 45 stop | 2.1/53/17.1, 2.3/57/16.6, 1.8/46/12.3 | 1.6/34/12.6, 1.9/32/11.1, 1.7/34/10.7 |
| They return | 3.5/93/24.6, 3.4/97/24.9, 3.7/103/24.1 | 2.5/62/22.3, 2.3/59/20.5, 2.4/57/18.6 |
| 10 cores: 45 stop | 4.5/47/15.3, 6.1/51/15.0, 5.0/50/14.5 | 7.2/53/16.4, 4.1/41/13.2, 3.8/37/12.7 |
| They return | 12.3/117/34.1, 12.9/115/32.1, 10.2/94/28.4 | 12.6/98/28.7, 6.5/69/26.5, 5.8/57/21.7 |
| 45 are cut off | 4.8/54/17.2, 6.3/63/19.3, 5.5/58/16.8 | 7.2/57/18.0, 3.7/42/14.1, 2.8/35/12.6 |
| The cut heals | 9.4/98/28.6, 12.6/121/32.6, 8.8/88/25.7 | 8.4/68/21.5, 4.2/47/18.0, 4.3/46/17.7 |
| All restart | 9.9/90/44.9, 12.0/114/53.4, 15.9/144/69.4 | 14.2/108/36.6, 8.4/75/28.1, 8.4/71/26.8 |

Only the third restart of 0.6.0 revoked the loans.

| `fleet` | 0.6.0 | 6df69607 |
| --- | --- | --- |
| p99 of cycle 0, s | 3.62, 3.78, 10.41 | 2.05, 1.81, 2.24 |
| p99 of cycle 1, s | 5.39, 5.48, 6.20 | 3.91, 4.64, 4.47 |
| CPU s of cycle 0 | 653, 640, 754 | 332, 318, 363 |
| CPU s of the 60 s after the fault | 1,018, 932, 1,035 | 708, 660, 896 |
| Worst cycle, % of central | 98.8, 98.8, 98.0 | 99.2, 99.1, 98.9 |
| Incomplete rollouts | 15, 11, 15 | 16, 9, 17 |
| Memory of all nodes, GiB | 28.2, 28.1, 28.1 | 27.2, 27.3, 27.2 |

An earlier round with seed 9801 compared 0.6.0 with 38611163, which had about half of the changes. In the first table's order: 5.61 and 4.74 s; 720 and 518; 17.4 and 15.2 s; 44 and 29; 83 and 70; 8.3 and 6.2 s; 7.9 and 5.3 s; 10.5 and 8.8 s.

## What stands in the way

- **The number of messages has hardly fallen.** One router's failure still causes 11,300, against a minimum of 360, and its return more than before. A region's return has a sixth fewer messages, and two fifths less CPU time.
- **On 10 cores the CPUs still set the time.** In the median a return costs 69 CPU s, a heal 47 and a restart 75, and each takes about a tenth of that in seconds.
- **`fleet`'s cycle 1 has twice the p99 of its cycle 0, and 1.6 times the CPU time.** Its traffic has changed since the cycle before, so runs with constant traffic understate a cycle. This was not profiled.

## Throughput and fault schedules

Eighteen of the published workloads were simulated with seed 101 at 41c96333, before the changes, and at af461f38 with the same deployments. Each stayed within 0.01 points of the optimum's percentage, except that `safe-plans` rose from 97.20 to 97.41%.
Release 0.6.0 has no failure in the 2,000 mixed fault schedules from seed 57000000, which take 4.4 core-hours. Neither has 9a7d1e0a, the final source, on the same seeds.
Two other seeds violated `clock` during the work. Both causes are older, and have scripted expected failures.

At 9a7d1e0a, with its own deployments, those 18 workloads are at most 0.02 points below 41c96333, and `safe-plans` is 0.11 above.
Of the [command sequences](command-sequences.md) 0 to 499, 25 have a violation, where f2bc1df7 had 29. Harmless refusals rose from 43 to 50; we did not trace that, and many other changes lie between those commits.
Seeds 973 and 374 now pass. We did not find out why, so their causes count as open.
