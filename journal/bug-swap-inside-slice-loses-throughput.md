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

Reads every second multiply the telemetry by ten, and devices that cache their counters cannot supply them.

**Fix.** After a step of 20% of its metered traffic, a router's status has the rates of the changed pairs for 30 s. Its controller uses them
while they differ from the reads by over 10% of the slice's traffic (`controller/reported_steps.py`). The rollout is unchanged, so no link can be overloaded.

At ten times real time, processes still carried only 94.5 to 95.6%. A read that included the first 0.2 s of a swap caused a useless plan, and the
step's plan waited for the pause after it. It now skips that pause, and the case carries 96.5%.

A plan at once also preceded the recall of a loan, and left a lender with rate limits for its smaller share. So where slices lend, the plan waits 1.2 s
for the transfer. The table has one slice, and no such wait.

**Cost.** One field in the status, and a push per metering for 30 s after a step. A burst that is shorter than a read now causes two plans.
The emulated meter is exact, so until the reads show a large step, a controller has the true rates of those of its own pairs. The central baseline gets the same estimates.
Relays get [only a factor](bug-periodic-burst-loses-to-flood.md), but a controller cannot tell how much of a step its last read included.

**What remains.** Full swaps every 20 s or faster miss 95%. If both routers may send 90 Gbps, the link can reach 180%. So one limit rises only after the other has
fallen, which takes the metering delay of 1 s and a rollout. That second alone loses 80 of 95 Gbps, which is 5% of 17 s. We keep the promise of no overload.

**Tests.** `tests/controller/test_reported_steps.py`, with an expected failure for fast swaps, and the case `core/swap-inside-slice-loses-throughput`.
