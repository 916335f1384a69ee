# Random machine faults after the speed-ups

A model ran the audits of `experiments.promises.drills` as processes, on 20 routers in cycles of 20 s. It had written a part of the routers' changes. Each row is one run on a busy machine.

    python -m experiments.promises.drills random OUTPUT_DIRECTORY --seed 9711 --cycle-seconds 20

| Suite, seed | Commit, cores | Worst link | Worst judged cycle, of central | Starts over 5 s, of 35; the slowest | Loss of the random faults, in cycles |
| --- | --- | --- | --- | --- | --- |
| `random`, 9711 | before the speed-ups (41c96333), 4 | 99.9% | **90.4%** | 10; 6.5 s | 1.31 |
| | 3539d7b1, 4, at the same time | 100.0% | **91.8%** | 9; 8.4 s | 1.23 |
| | 6df69607, 2, shared with the test suite | 99.9% | **82.0%** | 23; 18.3 s | 1.50 |
| `suspends`, 9712 | 6df69607, 10 with the next run | 99.1% | 96.3% | | |

No link exceeded 100%, and `verify` found promises 1 to 4 held in every run of `random`. It misses promise 5 in cycle 7 and the limit of 5 s on a start, both before and after the speed-ups.
Only the earlier commit had a takeover of 10.9 s. It and the run on two cores delivered 83% of the optimum after one drill. A run of `reboots` (9713) reached its time limit before its checks, so it shows nothing.

Both runs of the later commits report that one slice's allowances summed to more than its share. All neighbours of one router had lost their disks, so it was revoked.
It had no live link and rate limits of 0, and the sum over the routers that reach each arc held. That is [the known report](../audit-of-0-6.md) for a router that is cut off.
The earlier commit's run lacks it. We did not check why.
