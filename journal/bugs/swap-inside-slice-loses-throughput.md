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
| Routers report metered steps | 98.0 | 98.1 | 95.9 | 94.5 | 84.1 |
| Routers report steps of noisy readings (three seeds) | 97.1 | 97.0 | 94.5 | 91.8 | 53.2 |

The scenario format allows a controller one read in 10 s.

**Built and undone.** After a step of 20%, a router's status had the metered rates of the changed pairs, and its controller planned with them.
The case then carried 96.5% on processes. But the emulated meter is exact, and the scenario format allows a router to tell other nodes only
noisy readings.

**Fix.** Routers get further readings of half a second, on a fixed schedule and with the format's noise, persistent bias and loss.
They [report large steps](../../docs/design/mathematics.md#reported-steps) of those, at most once in 10 s. The meter gives neither a value nor a time.
This adds an input to the emulator: the format limits the rate of a controller's reads, and names no interval for a router's readings.

| Percent of central, simulated | Before | After |
| --- | --- | --- |
| Swaps every 10 s | 15 | 78 |
| Swaps every 2, 4 and 8 s | 57, 58, 53 | 56, 58, 53 |
| A fully served pair stops beside a flood | 93.8 | 98.6 |
| Random network 6180, a burst of 10 s in each minute | 94.6 | 98.9 |
| `demo --rows-per-cycle 30 --on-off 0.7 --load 1.3` | 98.6 | 99.0 |

**Cost.** Up to one pushed status per router in 10 s. Brief steps [caused a regression](two-short-bursts-idle-link.md).
Shares still follow the readings of 10 s, so swaps between slices gain nothing. A driver that gives no short readings behaves as before.

**What no report can fix.** If both routers may send 90 Gbps, the link can reach 180%. So one limit rises only after the other has
fallen, which takes the metering delay of 1 s and a rollout. That second alone loses 80 of 95 Gbps, which is 5% of 17 s. We keep the promise of no overload.

**Tests.** `tests/controller/test_demand_changes.py`, in which swaps every 20 s are an expected failure, `tests/controller/test_step_reports.py`, and the case
`core/swap-inside-slice-loses-throughput`.
