# Generating paths inside the solve

## The problem

The warm planning step was 30 times faster than the fastest free solver. The target is 60, and the goal 100.
The sweeps were a tenth of the step. Over half of it was column generation: each of three rounds built a new
problem, matched its paths against the last ones, ran a warm-up and computed a certificate.

## Result

**The target is missed.** These are the medians of three alternating runs of 2174d26 and 772a5b0, on `peak-1.3` with seed 101.
They include the new anchor of the churn penalty, which took back about half of what the other changes gained.

| Measure | Before | Now |
| --- | --- | --- |
| warm step, ms | 33 (40) | 26 (32) |
| cold step, ms | 93 (113) | 54 (70) |
| step after a failure, ms | 35 (46) | 29 (42) |
| HiGHS `pdlp` over the warm step | 29 | 36 |
| the fastest peer over the warm step | 30, in an earlier run | 33 |

Each commit provisioned its own deployment, so the measured slice has 22 sites before and 19 now. On the earlier deployment the
new step takes the same time, 26 ms. The peers' instance differs in a few paths, and that changes their times: `pdlp` takes 10% longer
on it, which is half of the gain in its row, and `hipdlp` has become the fastest.

## What each change gains by itself

Each row adds one change to the row before. A cell is the factor by which that change speeds up the warm step on
`peak-1.3`. It comes from the median of 60 steps that alternate on one core of a busy machine, on one stored
deployment. Equal programs differ by up to 0.02. We tuned on seed 1.

| Change | Seed 1 | Seed 101 |
| --- | --- | --- |
| Bellman-Ford from 32 sources at once, one merge of the policies' paths, and a kernel for the plan check | 1.12 | 1.03 |
| **Paths are added to the running solve**: no new problem, warm-up or certificate for a round | 1.21 | 1.35 |
| Equal paths are found without probing, the estimator makes fewer passes, and `round_gain` is 0.15% | 1.04 | 1.04 |
| The merge limits a policy's burst paths, and the searches keep their constant arrays | 1.04 | 1.03 |
| The churn penalty is anchored at the headends' predicted flows, which is a change for stability | 0.91 | 0.77 |
| One merge prepares a warm solve, and a kernel numbers the (headend, arc) entries | 1.01 | 1.09 |
| The paths' demand indexes have numpy's index type | 1.03 | 1.02 |
| All of them | 1.38 | 1.26 |

- Leaving out the warm-up is 8% by itself: a step has 13 sweeps in place of 20. Shorter rounds planned up to 0.07 points
  less traffic after a large change. Lowering `round_gain` from 0.2% recovered all but 0.04 at no measurable cost.
- A search from 22 sources of `backbone` takes 0.17 ms in place of 0.49. On the sparse `uscarrier`, `cogentco` and
  `kdl` it is 10 to 25% slower, because a site improves in many rounds for some lane. From one source it is up to four times slower.
- numba imported its whole compiler, and `scipy.linalg`, before it loaded the first cached kernel. Skipping that takes
  a new process's first step from 1.5 to 0.44 s of CPU time, on a busy machine without cached bytecode.
- Compiling the step's kernels takes about as long as before, 9 s.

The new search breaks ties differently. Annealing amplifies that, so provisioning now gives a network other slices.

## Throughput

We compared the first four rows with the code before them, on the same deployments, with seeds and networks that we had not tuned on.
These are percentages of the offered traffic.

| Workload | Before | After | Method |
| --- | --- | --- | --- |
| `half-load`, seed 102 | 99.86 | 99.86 | `benchmarks.settled_cycles`: static shares, one plan per cycle |
| `site-surge-1.3` | 93.49 | 93.49 | |
| `region-shift-1.15` with classes | 94.26 | 94.27 | |
| `rf6461` | 98.41 | 98.41 | |
| `interoute` | 98.80 | 98.78 | |
| `cogentco` | 99.85 | 99.84 | |
| `uscarrier` | 98.41 | 98.42 | |
| `abilene-0.9` | 95.67 | 95.66 | |
| `longhaul-failures`, seed 103 | 91.25 | 91.25 | `benchmarks.throughput`: the full simulation |
| `longhaul-cuts` | 92.82 | 92.82 | |
| `longhaul-step` | 99.27 | 99.27 | |
| `rf1755` | 99.94 | 99.95 | |
| `demo-on-off` | 98.69 | 98.71 | |
| `conduit-cut` | 100.00 | 100.00 | |

In the simulations no link exceeded 100%, and no pair starved.

## What failed

| Attempt | Result |
| --- | --- |
| At most one round of new paths | 6 to 17% faster, and 0.04 to 0.08 points less planned traffic |
| Count only the part of a path's gain that the churn penalty lets move, with 6 sweeps per round | 5 to 9% faster, and up to 0.02 points less admitted traffic |
| Search at a mix of the present and the earlier prices, 70 to 30 | 5 to 8% faster, and up to 0.016 points less planned traffic |
| Skip the last search after a small gain | 3 to 10% faster, and 0.01 points less planned traffic |
| Start the next step with the paths that the last search did not add | no fewer rounds |
| Visit demands under the mean rate only in full sweeps | over twice as slow under overload, because the prices oscillate |
| Two or three sweeps per round | 3 to 7% faster, and up to 0.06 points less planned traffic |
| Other overload prices, gains for a move, or margins for idle paths | within 5%, and the faster ones lose traffic |
| Compile the sweep for each number of tiers | 1% of a step, for one more compilation per number |
| Align the search's tables, or interleave them | no clear gain |
| Kernels for the usable paths and for the last hops | 0.35 ms for about 45 lines; not kept |
| One kernel that predicts the headends' flows and skips served policies | 1.05 ms in place of 1.35; not kept |

The first four are real gains in time, but we do not trade throughput for it.

We expected more from fusing numpy operations. A loop per path mispredicts its exit, so a fused kernel is hardly
faster than several flat loops over all hops. A profiler also misleads here: it charged the plan check's many small
numpy calls with 8% of the step, and replacing them gained far less.

## What is left

Before the anchor, `perf` put 46% of a step in the kernels, 26% in numpy, 15% in the interpreter and 9% in the C library, mostly
in `malloc`. The sweeps are now 14% of a step and the shortest path searches 7%. No other line of code has more than 4%.
The target would need most of numpy's and the interpreter's part to go, which means a planner written as a few large kernels.

## A kernel that we removed

Only safe plans still use [sampled allowances](sampled-allowances.md). Their fused kernel needed a second vector type, so we
replaced it with numpy and one small kernel. That removes 80 lines, and the plans admit the same traffic to six digits.
The safe plans of `backbone` take 5.1 s of CPU time in place of 1.9 s.
