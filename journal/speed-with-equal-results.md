# Faster planning and evaluation with equal results

**The problem.** The warm planning step was 25 times faster than the fastest free solver, against a target of
40. Dynamic shares made routers log 2,800 tables per backbone cycle, so `verify` and `report` missed their
targets too. We allowed no change that alters a plan beyond rounding, or that weakens a check.

## Result

CPU time on `backbone`, seed 101: the median (worst) of three alternating runs of 3e65feb and c0b333e. Equal
runs differed by up to 50% on these VMs. **Every target is still missed.**

| Measure | Before | Now | Target |
| --- | --- | --- | --- |
| warm step, ms (`PlanningCycle.measure_cycles`) | 38 (53) | 31 (46) | 22 |
| HiGHS `pdlp` over the warm step | 25 (24) | 31 (29) | 40 |
| `verify --workers 1`, s per cycle of 12, with start-up | 1.49 (1.73) | 1.14 (1.18) | 0.5 |
| `report --workers 1`, s | 36.8 (37.4) | 28.2 (30.9) | about 19 |
| `status --cycle 9`, s | 3.1 (3.3) | 1.9 (2.6) | |
| `plan` on `growth`, s | 9.1 (9.5) | 9.0 (11.1) | 6.9, as release 0.2.0 |

One full run of `benchmarks.solver_peers` beside other work gave 25 for `pdlp` and 39 for `hipdlp`.
`report` on two simulated cycles of `growth` (640 MB of logs) takes 51 s and 3.6 GiB on two workers. That report
and the backbone's equal the earlier ones to seven digits. Where policers drop traffic, the drops differ by two
parts in a million, because each slice's fixed point now has its own stopping test.

## What each change gains

The estimator's row is from alternating runs. The others are one function's time in one profile before and one
after, on a busy machine. A profile inflates Python calls, so these overstate the gains and do not sum to the total.

| Change | Before | After |
| --- | --- | --- |
| the estimator updates a pair in one kernel, and stores its excursion | 6.9 ms | 3.0 ms |
| path sets are selected, gathered and concatenated by kernels | 2.3 ms | 0.7 ms |
| a replan on an unchanged network reuses the shortest paths | 1.0 ms | no search |
| the replay updates only the (slice, arc) entries that a change affects | 3.3 s | 1.0 s |
| it keeps a headend's pair mapping across plans, and only paths with a weight | 6.4 s | 3.4 s |
| one zstd decompressor per log; creating one costs 13 microseconds | 5.0 s | 3.0 s |
| `report` reads a worker's consecutive cycles in one pass (includes the row above) | 17.4 s | 4.2 s |
| churn in kernels | 3.4 s | 2.2 s |
| each site name of a traffic file is normalized once (`growth`, all inputs) | 2.2 s | 0.6 s |

Not timed alone: settling only the policed slice, not decoding superseded records, indexing a log's events by
type, and listing log segments without `Path.glob`, which took 6.9 s of a `growth` report.

## What failed, and what is left

- The profiles promised a step of 24 ms. Removing small numpy calls gained much less without the profiler.
- Cached bytecode did not measurably shorten `verify`, although compilation was a tenth of its profile.
- The step's profile is flat: standbys 3 ms, sweeps 2.5 ms, other searches 2 ms. Keeping the standbys of an
  unchanged primary would change the plan, and is untried.
- `verify` decodes every table twice, and about half of its time is reading. Reaching 0.5 s needs one pass, or
  fewer logged refits.
- `plan` solves twice so that a warm start gains nothing by itself. Dropping that solve would change its output.
