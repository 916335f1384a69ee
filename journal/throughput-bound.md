# The throughput bound, and which optimum it returns

## Problem

Evaluation calls `maximize_throughput` twice per cycle. It must be fast, certify its bound over all
paths, and not handicap the central baseline, whose splits are replayed on demand that it has not seen.

## Choosing among tied optima

Fraction of the true demand delivered when the splits for one noisy draw are replayed on another
(seed 1, gap 2e-4), by the first phase's price per unit of utilization:

| network, load | draws | no first phase | 0.05 (**shipped**) | 0.2 |
| --- | --- | --- | --- | --- |
| backbone, 1.0 | 10 | 0.9917 | 0.9958 | 0.9961 |
| backbone, 1.15 | 10 | 0.9801 | 0.9881 | 0.9885 |
| backbone, 1.4 | 10 | 0.9005 | 0.9004 | 0.9004 |
| longhaul, 1.3 | 30 | 0.9510 | 0.9616 | 0.9547 |
| UsCarrier, 1.3 | 10 | 0.8975 | 0.9024 | 0.8958 |
| Abilene, 1.3 | 200 | 0.9685 | 0.9691 | 0.9689 |
| demo, 1.0 | 200 | 0.9757 | 0.9746 | 0.9753 |

All three columns are optimal for their input. Spreading gives the baseline up to a point, which is as
large as the differences that we report against it. A higher price gains little on the backbone, loses
on sparse networks, and doubles the linear program's rounds under overload. A first comparison with
one draw per cell suggested that spreading cost two points on `demo` and UsCarrier; that was noise.

## Columns

- The first version added every path that was cheaper by more than a rounding error, and kept idle paths across warm starts. On UsCarrier the set grew from 64,000 to 80,000 paths in three calls. Now a path must gain half the tolerance, and a warm start keeps only paths with flow: 53,000 falling to 41,000, and a warm backbone solve went from 0.11 s to 0.06 s. The two changes were measured together.
- Removing idle paths at a margin of 0.002 instead of 0.02 made sets 10 to 25% smaller, but took 6 or 7 rounds instead of 4 under overload. We kept 0.02.

Warm chains of 2,016 Abilene cycles and of 100 backbone cycles at 1.3 x load met a gap of 2e-4 in every
call. So did shorter ones at 5 x load and on Cogentco, rf1755, Uninett2010 and Kdl (754 sites, 1 s).
