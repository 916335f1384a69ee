# The speed of a planning step and of a refit

## The problem

With dynamic shares a controller replans every 10 to 30 s, and a headend refits dozens of times per
cycle. In a profile of one warm step of 138 ms (`heavy-drift-1.3`, seed 1, a busy machine), sampled
allowances took 53 ms and the solver's sweeps 8 ms. Most of the rest was numpy operations on path sets,
each with several temporary arrays per hop.

Unless stated, throughput is percent of offered traffic on seed 1, with settled dynamic shares and the real
headend. *Fresh* plans know the demand to 4%; *stale* plans use the last cycle's counters.

## What each change gains by itself

Each row undoes one change. Times are for `peak`, the best of three on a busy machine, and differences
under 2 ms are noise. `experiments/planner_ablation.py` has most variants.

| Variant | ms | Throughput |
| --- | --- | --- |
| as built | 23.6 | |
| with sampled allowances | 49.5 | 0.00 at peak. Under overload +0.11 fresh and +0.18 stale, but +0.02 in a full simulation with replans |
| numpy in place of the kernels of `CompiledPathSet` | 29.6 | the same numbers |
| 6 burst paths and 2 standbys in place of 4 and 1.5 | 25.4 | +0.01 to +0.02 |
| a gap of 0.1% in place of 0.3% | 24.9 | at most +0.01 |
| seven utility tiers in place of four | 22.3 | -0.11 fresh under overload; the new tiers start nearer the estimate |
| no search for [disjoint standbys](backup-paths.md) | 17.8 | up to 27 times more pairs starve after a failure |
| three classes | 37.7 | |

We expected fewer tiers to save time. They did not, but they recovered what sampled allowances gained for
fresh plans. Safe plans keep sampled allowances, which gain them 0.3 to 0.4 points at no cost in operation.

The solve no longer contains the deployment's candidates, which halves its paths at peak load. Column
generation now runs until new paths would gain under 0.2% of the demand: 1.4 solves at half load, 2.3 at
peak and 5 under heavy drift. On ten workloads, among them cuts of several bundles, one step is within
0.04 points of the sixth step on the same input, and within 0.08 with classes.

Alternating three times on an idle machine, seed 101, with the estimator (ms, median and worst):

| | `peak-1.3`, 0.2.0 | now | `growth`, 0.2.0 | now |
| --- | --- | --- | --- | --- |
| warm | 109 (133) | 36 (38) | 646 (787) | 231 (239) |
| after a failure | 108 (112) | 36 (37) | 831 (869) | 411 (424) |
| cold | 220 (238) | 91 (96) | 1,304 (1,389) | 640 (641) |

That is 25 times faster than the best PDLP, and misses the target of 40. The profile is now flat: the
sweeps take 15%, two searches 8% each, and nothing else over 7%. The estimator adds 5 to 7 ms, for all 30,000
pairs. Untried: generating columns for the large pairs only, and one kernel for a whole round.

**The cost.** Without replans, plans are worse under overload: stale plans admit 94.43% in place of 94.63% on
`heavy-drift-1.3`, and 93.54% in place of 93.83% on `peak-1.3` with static shares. Churn at peak load rose
from 2.7% to 3.4%, and at half load from 0.7% to 1.9%.

## What failed

| Attempt | Result |
| --- | --- |
| add a path only if its gain times its pair's rate is large | 18% fewer paths, but more rounds and 0.02 points less |
| price paths at the last step's prices before the first solve | 0 to 0.2 fewer solves, which the search costs |
| start from the burst paths | 0.6 fewer solves, each larger; no faster |
| end column generation at 0.6% or 1.5% | 0.03 or 0.13 points less under overload |
| raise malloc's thresholds against page faults | nothing measurable |

## The headend

numpy needs about 9 microseconds for a pass over a headend's 3,800 hops. Padded matrices and `reduceat`
were no faster than `take` with `bincount`, so only fewer passes help. A refit now ends at once if the
planned splits fit, and its scaling ends when the loads are within 0.2% of their budgets, or after 22 rounds.
Adaptive step sizes per arc were no better than momentum, and 12 rounds lose 0.05 points under overload.

| ms per refit, on the same plans | before | now |
| --- | --- | --- |
| `peak`, a fresh plan | 1.7 | 0.4 |
| `peak`, the next cycle's traffic and shares | 3.2 | 1.3 |
| `heavy-drift-1.3` | 2.2 | 2.0 |
| the same with classes | | 4.5 to 6.7 |

## Classes

One solve with three demands per pair would triple the problem, so we did not build it. Interactive traffic
is solved alone, which is easy because it nearly always fits. Default and bulk share their paths and one
concave utility. Charging interactive traffic 30% of the lower classes' prices in place of 10% gains 0.18
points in total at 1.3 times the load. Headroom of 2 deviations in place of 4 gains 0.14. Planning for the
headend's interactive margin gained nothing.
