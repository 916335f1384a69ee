# The flow solver's algorithm

## Problem

One solver must handle a regularized whole-network problem (30,000 demands, 120,000 paths), a tiered
own-slice problem whose budgets span many orders of magnitude, and a true linear program. The plan
was dual semismooth Newton. It needs positive curvature on every arc and path, and a prototype of it
stalled at a 2% gap with a split penalty of 0.02.

## Three algorithms

CPU seconds to the same certified gap, cold, on `peak-1.3`, seed 101, median of three
(`python -m experiments.solver_algorithms`). The challengers' main parameters were tuned on seed 1.

| problem | gap | Gauss-Seidel sweeps | restarted Halpern PDHG | proximal dual Newton-CG |
| --- | --- | --- | --- | --- |
| central LP | 1e-3 | 0.069 | 1.45 | 3.05 |
| central LP | 1e-5 | 0.139 | 2.59 | gap 1e-4 after 5 s |
| regularized | 1e-3 | 0.056 | 0.65 | 0.36 |
| regularized | 1e-5 | 0.100 | 1.40 | 0.69 |
| own slice | 1e-3 | 0.012 | 0.09 | 0.34 |
| own slice | 1e-5 | 0.037 | 0.34 | 0.63 |

The challengers' vector operations run in numpy and scipy. Compiling them would narrow the ratios, by
our estimate at most twofold.

We expected the contest to be between the last two. The sweeps were a side experiment, after the path
equilibration methods of road traffic assignment. In PDHG all demands step at once, so each must
divide its step among the hundreds of paths that share its arcs. In a sweep the next demand sees the
last one's effect, so each takes a full step. Small demands jump straight to their best path and stay
there, and can then be skipped.

## Each change by itself

Work in full-sweep equivalents to a gap of 3e-4: the geometric mean of 9 backbone and long-haul
problems of seed 1, each cold and warm. The reference shrinks the working set only when it halves.

| change | work |
| --- | --- |
| reference | 17.6 |
| the working set is whatever moved in the last sweep (**shipped**) | 17.2 |
| the working set changes only in full sweeps | 18.7 |
| no working set | 29.7 |
| a full sweep in 10 instead of in 5 | 19.7 |
| epochs of 6 sweeps | 18.4 |
| slack arcs damp steps as tight ones do | 20.9 |
| a fixed overload price | 18.1 |
| an initial overload price of 0.5, or of 2 | 17.7, 20.1 |

The adaptive overload price matters more at tight gaps: at 1e-5 it cut the sweeps of a slice of
`rf6461` from 240 to 120.

## Stalls

The first version passed every realistic problem, then failed 3 of 24 comparisons with Clarabel on
random problems with up to 50 hops. Traces showed slow spirals, in which the overload price's
adaptation pumped the oscillation, and true limit cycles. Of 96 such problems, these missed a gap of
1e-5 in 3,000 sweeps:

| change | misses | worst gap | mean sweeps |
| --- | --- | --- | --- |
| none | 15 | 3e-2 | 168 |
| multiplier step 0.7 | 10 | 2e-3 | 205 |
| random order in partial sweeps | 16 | 3e-2 | 208 |
| alternating direction in partial sweeps | 30 | 4e-2 | 369 |
| diminishing adaptation | 3 | 3e-2 | 136 |
| restart from the mean of every tenth iterate | 2 | 3e-2 | 116 |
| restart from the mean of all iterates | 0 | | 104 |

Random order is the textbook remedy for multi-block ADMM, and did nothing here. We ship growing epochs
that end at their mean, which also makes the adaptation diminish. Choosing the better of the mean and
the last iterate saved 5% of the sweeps but costs a second bounds pass, so we always take the mean.
The shipped version solved 600 of 600 such problems: 97 sweeps in the geometric mean, 2,240 at most.
A solve of up to 60 sweeps never averages.

## Other failures

- A multiplier step of 1.5 was a little faster on most problems, and never converged on one backbone slice.
- An overload price proportional to the arc's multiplier matched a constant one at a gap of 3e-4, and took over twice the sweeps on a backbone LP at 1e-5.
- Visiting the largest demands first changed nothing (21.4 sweeps against 20.9).
