# Traffic, faults and reads inside a cycle

**Problem.** Traffic was constant for five minutes, and every change fell on a cycle's start, just
before a replan. A design that reacts inside a cycle would have been judged on the easiest input.

## Decisions

| Question | Options | Choice |
| --- | --- | --- |
| Noise of a read inside a cycle | One draw per 10 s slot is a pure function of time, but 30 draws average to 0.8% per cycle instead of 4.2%. One draw per cycle makes changes exact. One draw per actual read needs state | Per read. A replayer logs the read times, or its counters would jump at a restart. Without reads inside a cycle, the draws are those of 0.2.0 |
| A router's reading | The rate 1 s ago, or the mean of the last 10 s | The mean. Rows start on multiples of 10 s, so an instant would see every step after 1 s |
| From 300 s rows to 30 s rows | Repeating a row leaves every large change at a cycle's start. Interpolating removes the surges | Each site moves to its next level at its own time, with 3% of noise per pair and row |
| Central's input when only some controllers have read | The mean of all latest estimates dilutes a step. The new ones alone are noisier | Solve both and take the better |

These were decided by reasoning; the rejected options were not run.

## The static design on the new workloads

Static shares and one plan per cycle: commit 74de087, which has the planner of 0.2.0 and can emulate rows.
Seed 101, one run each.

    python -m benchmarks.throughput WORKLOAD... --release GELTRUN_COMMAND_OF_74de087

| Workload | Of the optimum | Of central | Worst cycle, of central | Starved pairs | Churn of all changes | Plans per router and cycle |
| --- | --- | --- | --- | --- | --- | --- |
| `fluctuation` | 99.38% | 99.60% | 99.4% | 0 | 5.9% | 2.0 |
| `step` | 96.29% | 97.48% | 94.8% | 0 | 7.3% | 2.0 |
| `step-1.3` | 92.73% | 97.08% | 94.5% | 0 | 10.5% | 2.0 |
| `on-off` | 93.06% | 95.20% | 92.4% | 671 | 30.0% | 2.0 |
| `cuts` | 99.25% | 99.49% | 99.2% | 0 | 9.0% | 4.0 |
| `longhaul-fluctuation` | 99.73% | 99.75% | 99.3% | 0 | 2.2% | 2.0 |
| `longhaul-step` | 97.57% | 98.16% | 96.1% | 0 | 6.0% | 2.0 |
| `longhaul-on-off` | 95.50% | 95.76% | 93.0% | 29 | 22.4% | 2.0 |
| `longhaul-cuts` | 96.61% | 96.92% | 92.2% | 0 | 33.5% | 4.0 |
| `demo-step` | 98.90% | 99.99% | 99.9% | 0 | 1.7% | 2.0 |
| `demo-burst` | 96.76% | 97.91% | 95.5% | 0 | 1.7% | 2.0 |
| `ring` | 76.38% | 76.38% | 76.3% | 0 | 0.0% | 1.8 |
| `conduit-cut` | 97.88% | 97.88% | 97.3% | 0 | 2.6% | 2.2 |
| `safe-plans` | 96.38% | 96.63% | 96.3% | 50 | 1.2% | 0 |

No link exceeded 100%. `step-1.3` had not settled 150 s after a step. On `conduit-cut`, 66 pairs were
detoured by over half before the cut although their shortest path had room, and the worst pair got 10%
after it. Central replans only when a controller does, so here it too lags by a cycle: compare designs by
the optimum.

## The cost of evaluation

Moving shares give about 25 forwarding changes per router and cycle instead of 3.

- The replay keeps each arc's totals by differences, in compiled kernels. A policer that drops traffic
  resettles only its own slice.
- A refit is logged without its paths, and readers get it whole with the paths shared. Doing this inside
  the event log left every reader unchanged.
- A reader skips old records by their headers. Before, each range of cycles checksummed each whole log.
- **Rejected:** compressing refits and shares without a dictionary, to reuse one zstd context. Reading 30
  logs took 0.42 s instead of 0.49 s, but they grew from 16.8 to 21.7 MB.

CPU seconds of `geltrun report --workers 1` on 8 cycles of `backbone`, timed alternately on a busy machine:

| Code | Logs | Three runs |
| --- | --- | --- |
| 0.2.0 | of 0.2.0 | 19.7, 21.2, 20.3 |
| a7f1ce8 | the same | 19.0, 20.8, 19.5 |
| a7f1ce8 | with moving shares, at a held peak | 33.9, 38.1, 40.2 |

So the same logs cost no more, and give the same figures except for 0.001% in the optimum's bound. A run
with moving shares costs 1.8 times as much. Rows of 30 s also add up to 9 optima and 18 central solves.
