# Recovery and the cycle against 0.5.0

These are all runs of three comparisons with 0.5.0 (2586a361), each on a 32-core AMD EPYC virtual machine that ran nothing else. The versions alternated, and no run failed or was discarded.
[The benchmark page](../docs/benchmarks/recovery.md#many-routers-on-few-cores) has the method and the medians.

## Recovery

Clusters have 10 cores unless stated. The second figure of a pair counts from when the last process is up. ">" means no recovery within the observed time.

| Event | Version | Seed | Hosts | Recovery, s | Loss, Tb | Own traffic, s | Messages | CPU s |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| One router stops | 0.5.0 | 6101 | 1 | 0.0/0.0 | 25/25 | 1.3 | 9775 | 16.5 |
| One router stops | 0.5.0 | 6102 | 2 | 10.6/10.6 | 120/120 | 4.6 | 18072 | 20.4 |
| One router stops | 0.5.0 | 6103 | 1 | 3.8/3.8 | 28/28 | 1.6 | 30540 | 43.1 |
| One router stops | 5f4c36b2 | 6101 | 1 | 0.0/0.0 | 11/11 | 0.6 | 10175 | 23.4 |
| One router stops | 5f4c36b2 | 6102 | 1 | 2.1/2.1 | 19/19 | 0.7 | 14670 | 34.9 |
| One router stops | 5f4c36b2 | 6103 | 1 | 0.0/0.0 | 11/11 | 0.6 | 12287 | 24.8 |
| One router stops | 5f4c36b2 | 6101 | 2 | 0.0/0.0 | 27/27 | 1.5 | 11558 | 24.3 |
| One router stops | 5f4c36b2 | 6102 | 2 | 2.8/2.8 | 24/24 | 0.9 | 21683 | 41.5 |
| One router stops | 5f4c36b2 | 6103 | 2 | 4.9/4.9 | 41/41 | 2.4 | 29447 | 65.5 |
| One router stops | a1774ada on 32 cores | 6101 | 1 | 0.0/0.0 | 7/7 | 0.4 | 12430 | 33.5 |
| It returns | 0.5.0 | 6101 | 1 | >25.0/>24.7 | 623/617 | 33.3 | 117344 | 144.2 |
| It returns | 0.5.0 | 6102 | 2 | >25.0/>24.2 | 708/686 | 27.2 | 75679 | 72.3 |
| It returns | 0.5.0 | 6103 | 1 | 20.0/19.7 | 555/549 | 32.1 | 107098 | 139.9 |
| It returns | 5f4c36b2 | 6101 | 1 | 1.2/1.1 | 19/17 | 1.0 | 5965 | 15.6 |
| It returns | 5f4c36b2 | 6102 | 1 | 1.0/0.9 | 24/22 | 0.9 | 5133 | 14.7 |
| It returns | 5f4c36b2 | 6103 | 1 | 0.9/0.8 | 13/11 | 0.7 | 6589 | 16.3 |
| It returns | 5f4c36b2 | 6101 | 2 | 1.3/1.2 | 22/20 | 1.2 | 12626 | 20.4 |
| It returns | 5f4c36b2 | 6102 | 2 | 1.3/1.2 | 26/24 | 1.0 | 10233 | 18.0 |
| It returns | 5f4c36b2 | 6103 | 2 | 1.1/1.0 | 14/12 | 0.8 | 11320 | 17.1 |
| It returns | a1774ada on 32 cores | 6101 | 1 | 0.9/0.8 | 18/16 | 1.0 | 5931 | 20.3 |
| 45 routers pause | 0.5.0 | 6101 | 1 | >30.0/>30.0 | 784/784 | 2.6 | 15292 | 38.8 |
| 45 routers pause | 0.5.0 | 6102 | 2 | >30.0/>30.0 | 384/384 | 1.3 | 73344 | 89.1 |
| 45 routers pause | 0.5.0 | 6103 | 1 | >30.0/>30.0 | 794/794 | 2.5 | 9932 | 40.6 |
| 45 routers pause | 5f4c36b2 | 6101 | 1 | 10.2/10.2 | 175/175 | 0.6 | 29504 | 85.3 |
| 45 routers pause | 5f4c36b2 | 6102 | 1 | 7.4/7.4 | 84/84 | 0.3 | 25017 | 67.7 |
| 45 routers pause | 5f4c36b2 | 6103 | 1 | 10.4/10.4 | 146/146 | 0.5 | 29486 | 80.7 |
| 45 routers pause | 5f4c36b2 | 6101 | 2 | 9.7/9.7 | 186/186 | 0.6 | 29074 | 80.3 |
| 45 routers pause | 5f4c36b2 | 6102 | 2 | 10.1/10.1 | 117/117 | 0.4 | 26043 | 71.6 |
| 45 routers pause | 5f4c36b2 | 6103 | 2 | 11.4/11.4 | 204/204 | 0.6 | 31528 | 84.4 |
| 45 routers pause | a1774ada on 32 cores | 6101 | 1 | 5.0/5.0 | 96/96 | 0.3 | 22961 | 83.3 |
| They resume | 0.5.0 | 6101 | 1 | 19.1/19.1 | 1110/1110 | 3.7 | 133835 | 182.6 |
| They resume | 0.5.0 | 6102 | 2 | >45.0/>45.0 | 11680/11680 | 39.5 | 146508 | 222.8 |
| They resume | 0.5.0 | 6103 | 1 | 15.8/15.8 | 893/893 | 2.8 | 102688 | 133.5 |
| They resume | 5f4c36b2 | 6101 | 1 | 10.0/10.0 | 1432/1432 | 4.7 | 32330 | 92.4 |
| They resume | 5f4c36b2 | 6102 | 1 | 13.5/13.5 | 1523/1523 | 5.2 | 48399 | 125.5 |
| They resume | 5f4c36b2 | 6103 | 1 | 10.2/10.2 | 1864/1864 | 5.8 | 30947 | 92.7 |
| They resume | 5f4c36b2 | 6101 | 2 | 10.8/10.8 | 1886/1886 | 6.3 | 59711 | 91.1 |
| They resume | 5f4c36b2 | 6102 | 2 | 12.6/12.6 | 1789/1789 | 6.1 | 55054 | 109.7 |
| They resume | 5f4c36b2 | 6103 | 2 | 13.3/13.3 | 2426/2426 | 7.6 | 61900 | 107.7 |
| They resume | a1774ada on 32 cores | 6101 | 1 | 7.8/7.8 | 1218/1218 | 4.0 | 29186 | 103.7 |
| 45 routers stop | 0.5.0 | 6101 | 1 | >30.0/>30.0 | 458/458 | 1.5 | 68602 | 153.4 |
| 45 routers stop | 0.5.0 | 6102 | 2 | >30.0/>30.0 | 556/556 | 1.9 | 73613 | 73.7 |
| 45 routers stop | 0.5.0 | 6103 | 1 | >30.0/>30.0 | 508/508 | 1.6 | 114363 | 187.7 |
| 45 routers stop | 5f4c36b2 | 6101 | 1 | 6.0/6.0 | 76/76 | 0.3 | 19462 | 58.8 |
| 45 routers stop | 5f4c36b2 | 6102 | 1 | 11.1/11.1 | 118/118 | 0.4 | 18331 | 61.4 |
| 45 routers stop | 5f4c36b2 | 6103 | 1 | 7.1/7.1 | 102/102 | 0.3 | 19771 | 68.7 |
| 45 routers stop | 5f4c36b2 | 6101 | 2 | 5.6/5.6 | 85/85 | 0.3 | 16995 | 55.4 |
| 45 routers stop | 5f4c36b2 | 6102 | 2 | 6.7/6.7 | 70/70 | 0.2 | 17714 | 55.9 |
| 45 routers stop | 5f4c36b2 | 6103 | 2 | 7.5/7.5 | 107/107 | 0.3 | 18099 | 61.9 |
| 45 routers stop | a1774ada on 32 cores | 6101 | 1 | 6.7/6.7 | 81/81 | 0.3 | 20095 | 81.3 |
| They return | 0.5.0 | 6101 | 1 | >20.0/>16.0 | 6272/5015 | 20.8 | 29253 | 126.2 |
| They return | 0.5.0 | 6102 | 2 | >20.0/>16.2 | 6115/4955 | 20.7 | 20114 | 64.2 |
| They return | 0.5.0 | 6103 | 1 | >20.0/>17.0 | 6538/5546 | 20.5 | 33701 | 143.8 |
| They return | 5f4c36b2 | 6101 | 1 | 9.4/8.6 | 1715/1474 | 5.7 | 26818 | 86.2 |
| They return | 5f4c36b2 | 6102 | 1 | 12.0/11.1 | 2659/2392 | 9.0 | 32349 | 109.8 |
| They return | 5f4c36b2 | 6103 | 1 | 10.5/9.5 | 2236/1916 | 7.0 | 30766 | 104.0 |
| They return | 5f4c36b2 | 6101 | 2 | 13.0/12.1 | 2849/2577 | 9.4 | 45309 | 114.9 |
| They return | 5f4c36b2 | 6102 | 2 | 14.1/13.1 | 3390/3092 | 11.5 | 44435 | 129.5 |
| They return | 5f4c36b2 | 6103 | 2 | 14.7/13.6 | 3507/3155 | 11.0 | 46967 | 132.2 |
| They return | a1774ada on 32 cores | 6101 | 1 | 9.4/8.4 | 1561/1259 | 5.2 | 30492 | 129.3 |
| 45 routers are cut off | 0.5.0 | 6101 | 1 | >30.0/>30.0 | 450/450 | 1.5 | 16642 | 65.1 |
| 45 routers are cut off | 0.5.0 | 6102 | 2 | >30.0/>30.0 | 303/303 | 1.0 | 25774 | 49.1 |
| 45 routers are cut off | 0.5.0 | 6103 | 1 | >30.0/>30.0 | 376/376 | 1.2 | 32522 | 129.5 |
| 45 routers are cut off | 5f4c36b2 | 6101 | 1 | 6.2/6.2 | 89/89 | 0.3 | 16157 | 55.1 |
| 45 routers are cut off | 5f4c36b2 | 6102 | 1 | 3.9/3.9 | 40/40 | 0.1 | 15308 | 53.6 |
| 45 routers are cut off | 5f4c36b2 | 6103 | 1 | 4.6/4.6 | 76/76 | 0.2 | 15343 | 52.5 |
| 45 routers are cut off | 5f4c36b2 | 6101 | 2 | 6.5/6.5 | 90/90 | 0.3 | 29435 | 60.0 |
| 45 routers are cut off | 5f4c36b2 | 6102 | 2 | 4.2/4.2 | 44/44 | 0.1 | 21160 | 56.8 |
| 45 routers are cut off | 5f4c36b2 | 6103 | 2 | 7.2/7.2 | 100/100 | 0.3 | 26518 | 61.3 |
| 45 routers are cut off | a1774ada on 32 cores | 6101 | 1 | 3.3/3.3 | 48/48 | 0.2 | 21028 | 83.2 |
| The cut heals | 0.5.0 | 6101 | 1 | >45.0/>45.0 | 9244/9244 | 30.7 | 87470 | 194.1 |
| The cut heals | 0.5.0 | 6102 | 2 | >45.0/>45.0 | 8135/8135 | 27.5 | 99941 | 145.8 |
| The cut heals | 0.5.0 | 6103 | 1 | >45.0/>45.0 | 7559/7559 | 23.7 | 155230 | 255.4 |
| The cut heals | 5f4c36b2 | 6101 | 1 | 9.5/9.5 | 1050/1050 | 3.5 | 23388 | 90.3 |
| The cut heals | 5f4c36b2 | 6102 | 1 | 11.9/11.9 | 1382/1382 | 4.7 | 29441 | 114.7 |
| The cut heals | 5f4c36b2 | 6103 | 1 | 8.6/8.6 | 1287/1287 | 4.0 | 25266 | 85.2 |
| The cut heals | 5f4c36b2 | 6101 | 2 | 12.0/12.0 | 1498/1498 | 5.0 | 37168 | 106.1 |
| The cut heals | 5f4c36b2 | 6102 | 2 | 12.1/12.1 | 1295/1295 | 4.4 | 35589 | 114.2 |
| The cut heals | 5f4c36b2 | 6103 | 2 | 11.3/11.3 | 1316/1316 | 4.1 | 38892 | 100.7 |
| The cut heals | a1774ada on 32 cores | 6101 | 1 | 3.8/3.8 | 362/362 | 1.2 | 22477 | 82.4 |
| All restart at once | 0.5.0 | 6101 | 1 | >45.0/>33.8 | 26860/20089 | 44.4 | 37067 | 176.9 |
| All restart at once | 0.5.0 | 6102 | 2 | >45.0/>34.2 | 26864/20351 | 44.5 | 29345 | 87.4 |
| All restart at once | 0.5.0 | 6103 | 1 | >45.0/>35.1 | 26550/20606 | 44.2 | 49772 | 344.8 |
| All restart at once | 5f4c36b2 | 6101 | 1 | 14.9/11.0 | 6894/4534 | 11.4 | 64244 | 133.4 |
| All restart at once | 5f4c36b2 | 6102 | 1 | 14.0/10.1 | 6467/4113 | 10.7 | 66173 | 130.7 |
| All restart at once | 5f4c36b2 | 6103 | 1 | 11.3/7.2 | 5872/3406 | 9.8 | 52287 | 100.9 |
| All restart at once | 5f4c36b2 | 6101 | 2 | 17.2/13.8 | 9070/7012 | 15.0 | 65097 | 155.6 |
| All restart at once | 5f4c36b2 | 6102 | 2 | 17.7/14.4 | 8563/6572 | 14.2 | 69378 | 155.7 |
| All restart at once | 5f4c36b2 | 6103 | 2 | 13.6/9.8 | 7376/5091 | 12.3 | 64872 | 122.4 |
| All restart at once | a1774ada on 32 cores | 6101 | 1 | 4.8/2.8 | 2561/1350 | 4.2 | 40578 | 106.3 |
| Rolling restart | 0.5.0 | 6101 | 1 | >225.0/>43.5 | 82698/23642 | 68.3 | 175708 | 808.2 |
| Rolling restart | 0.5.0 | 6102 | 2 | >225.0/>44.7 | 90292/22161 | 74.8 | 286658 | 1123.3 |
| Rolling restart | 0.5.0 | 6103 | 1 | >225.0/>44.4 | 70523/16873 | 58.6 | 586009 | 1749.9 |
| Rolling restart | 5f4c36b2 | 6101 | 1 | 179.3/0.1 | 1010/4 | 0.8 | 426381 | 908.9 |
| Rolling restart | 5f4c36b2 | 6103 | 1 | 179.3/0.1 | 986/8 | 0.8 | 425878 | 951.9 |
| Rolling restart | 5f4c36b2 | 6102 | 2 | 221.3/42.0 | 1141/22 | 0.9 | 411717 | 1017.3 |

| Seed | Worst cycle of the rolling restart: 0.5.0; 5f4c36b2 | Worst cycle of `events`: one host; two | CPU s withheld by the hypervisor in about 310 s: 0.5.0; 5f4c36b2 |
| --- | --- | --- | --- |
| 6101 | 10.2%; 98.8% | 76.2%; 66.7% | 317; 115 |
| 6102 | 16.6%; 98.8% | 74.3%; 69.3% | 127; 11 |
| 6103 | 35.0%; 99.1% | 74.7%; 73.5% | 4; 6 |

Before the first fault, 0.5.0 carried 98.1 to 100% and the new code 100%. On 32 cores the worst cycle was 83.0%. No run violated a safety check.
The single runs on the tuning seed were optimistic: a pause took 4.8 s there on one host, and 7.4 to 10.4 s here. The cluster `pause-after-outage` was not run.
A region's return was hardly faster on 32 cores than on 10. That single run was disturbed (see below), so it does not show whether CPU time is the limit.

## The cycle

`benchmarks/cycle_latency.py DIRECTORY --runs steady`, seed 7311, on 32 cores, in the order of the runs. No promise was violated.

| Version | p50, s | p99, s | CPU s of the run | CPU s of the nodes | Of central | CPU s withheld by the hypervisor |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.937 | 3.072 | 643 | 693 | 100.00% | 781 in 86 s |
| a1774ada | 0.988 | 1.497 | 386 | 383 | 99.96% | 1,605 in 384 s, which include the recovery run on 32 cores |
| 0.5.0 | 0.511 | 0.914 | 548 | 505 | 100.10% | 57 |
| a1774ada | 0.351 | 0.429 | 294 | 251 | 100.12% | 26 |
| 0.5.0 | 0.423 | 0.700 | 562 | 509 | 100.10% | 15 |
| a1774ada | 0.299 | 0.395 | 293 | 247 | 100.12% | 21 |

The median p99 is 2.1 times lower, against a target of 5. The CPU time is 1.9 times lower, against 4. These runs had no failure.

## The cycle and a failure at 7e6c5edc

`benchmarks/cycle_latency.py DIRECTORY`, seed 7311, on 32 cores, in the order of the runs. Each `failure` run came just before the `steady` run of its row number. No promise was violated.

| `steady` | p50, s | p99, s | CPU s of the run | CPU s of the nodes | Of central | CPU s withheld by the hypervisor |
| --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.524 | 1.035 | 504 | 465 | 100.08% | 43 |
| 7e6c5edc | 0.329 | 0.550 | 322 | 274 | 100.12% | 27 |
| 0.5.0 | 0.543 | 0.845 | 583 | 534 | 100.08% | 34 |
| 7e6c5edc | 0.284 | 0.518 | 316 | 266 | 100.10% | 22 |
| 0.5.0 | 0.665 | 1.094 | 631 | 582 | 100.09% | 86 |
| 7e6c5edc | 0.310 | 0.392 | 316 | 269 | 100.14% | 12 |

| `failure` | To the last acknowledgment, s | p50, s | p99, s | CPU s of the run | CPU s of the nodes | Of central | CPU s withheld by the hypervisor |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0.5.0 | 0.531 | 0.835 | 1.017 | 339 | 313 | 99.48% | 26 |
| 7e6c5edc | 0.607 | 0.613 | 0.716 | 179 | 154 | 99.57% | 65 |
| 0.5.0 | 0.927 | 0.790 | 1.006 | 363 | 330 | 99.42% | 23 |
| 7e6c5edc | 0.451 | 0.513 | 0.527 | 164 | 135 | 99.64% | 35 |
| 0.5.0 | 0.725 | 0.530 | 0.683 | 334 | 299 | 99.72% | 12 |
| 7e6c5edc | 0.482 | 0.407 | 0.536 | 175 | 144 | 99.68% | 1 |

The median p99 without faults is 2.0 times lower, against a target of 5, and the CPU time 1.8 times, against 4. The replan is 1.5 times faster, against 4, and the two versions' ranges overlap.
The CPU time is 7% above that of a1774ada, and 0.5.0's is 4% above its own earlier figure. The two comparisons ran on different machines, so they do not show whether that is a regression.
