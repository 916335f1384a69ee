# Swaps between two routers of one slice lost a fifth

Found by a model that tested the running cluster.

**Symptom.** Two routers swapped 90 and 5 Gbps every minute on a link of 100 Gbps. Cycles carried 80 to 83% of central.

**Cause.** An allowance moves only with a plan, and a plan followed a read, which is a mean over 10 s. Central has no rate limits, so it loses nothing.

**Attempts.** The worst of three simulated cycles, in percent of central:

| Swaps every | 60 s | 64 s | 32 s | 20 s | 8 s |
| --- | --- | --- | --- | --- | --- |
| Before | 81.2 | 81.6 | | 43.7 | |
| Reads every 3 s | 94.4 | 94.4 | | 83.7 | |
| Reads every second | 98.2 | 98.1 | | 94.2 | |
| Routers report steps | 98.0 | 98.1 | 95.9 | 94.5 | 84.1 |

The scenario format allows a controller one read in 10 s.

**Built and undone.** After a step of 20%, a router's status had the metered rates of the changed pairs, and its controller planned with them.
The case then carried 96.5% on processes. But the emulated meter is exact, and the scenario format allows a router to tell other nodes only
noisy readings. A report of noisy readings was not tried.

**What no report can fix.** If both routers may send 90 Gbps, the link can reach 180%. So one limit rises only after the other has
fallen, which takes the metering delay of 1 s and a rollout. That second alone loses 80 of 95 Gbps, which is 5% of 17 s. We keep the promise of no overload.

**Test.** The case `core/swap-inside-slice-loses-throughput` is an expected failure.
