# Dividing allowances on sampled demands

**Reversed** for controllers' plans, which now [follow traffic by replanning](planner-speed.md). Safe plans still use sampled allowances.

## The problem

The loss breakdown puts 0.7 points at peak load, and 2.4 under overload, on `estimate` and `lag`: a share
is divided among 22 routers before their traffic is known. We expected a better division than the
[closed form](allowances-and-hedging.md) to recover about one point. It recovers a quarter of that at most.

Unless stated, cells are percent of offered traffic in 12 settled cycles of two slices of seed 1, on
one fixed deployment. Times are CPU times on a busy machine.

## How much there is to gain

We solved the two-stage program (one allowance per headend and arc, and one flow per path and sample)
with a large effort, and replayed it on the true traffic with an exact LP in place of each headend.

| Division | `peak` | `heavy-drift-1.3` |
| --- | --- | --- |
| closed form | 99.267 | 92.092 |
| 256 samples, 100 steps (7 s per cycle) | 99.324 | 92.329 |
| 64 samples, 40 steps | 99.298 | 92.278 |
| the same with multiplicative allowance steps, and no narrow standbys | 99.291 | 92.201 |
| **32 samples, 40 steps, 80% of the change** | 99.296 | 92.270 |
| 16 samples, 40 steps, 70% of the change | 99.287 | 92.251 |

A multiplicative step cannot raise a zero allowance, so it cannot open a standby across a full arc.

With the real headend, 16 samples first seemed to gain only 0.05 under overload, and we nearly stopped.
The refined allowances rely on rerouting, and ten rounds of scaling left 0.16 points of what they admit.
See [headend-fitting.md](headend-fitting.md).

## What we kept, each by itself

| Change | `peak` | `heavy-drift-1.3` |
| --- | --- | --- |
| no whole-network solve (three slices) | +0.004 | +0.012 |
| a gap of 2e-3 in place of 2e-4 (three slices; we use 1e-3) | -0.001 | -0.003 |
| 30 rounds in the headend | +0.009 | +0.062 |
| the refinement, with that headend (three slices) | +0.049 | +0.150 |
| protecting 20% of each pair in place of 10% | -0.001 | -0.029 |
| 12 cold rounds of path generation in place of 6 (first cycle, three slices) | 0.000 | +0.116 |

The refinement also adds 0.17 to the safe plans, 0.03 on `longhaul-failures`, 0.01 on Abilene, and
nothing at half load.

End to end, with `run_workload` of `benchmarks.throughput` on the deployments of release 0.1.0. The new
figures precede the change of the cold rounds.

| Workload, seed | Of offered | Worst cycle, of central | Starved pairs |
| --- | --- | --- | --- |
| `half-load`, 201 | 99.92 to 99.92 | 99.8 to 99.8 | 0 |
| `peak`, 201 | 99.33 to 99.39 | 99.4 to 99.5 | 0 |
| `peak`, 202 | 98.64 to 98.71 | 98.5 to 98.6 | 0 |
| `heavy-drift-1.3`, 201 | 92.10 to 92.33 | 94.7 to 94.7 | 0 |
| `heavy-drift-1.3`, 202 | 91.15 to 91.35 | 96.1 to 96.3 | 0 |
| `slice-shift-1.3`, 201 | 88.13 to 88.17 | 95.2 to 95.1 | 2 to 0 |
| `own-low`, 201 | 99.93 to 99.93 | 99.9 to 99.8 | 0 |
| `longhaul-failures`, 201 | 95.48 to 95.54 | 97.8 to 98.1 | 13 to 2 |
| `longhaul-failures`, 202 | 90.97 to 90.95 | 97.5 to 97.5 | 462 to 151 |
| `rf6461`, 201 | 99.47 to 99.48 | 99.1 to 99.2 | 0 |
| `interoute`, 201 | 99.30 to 99.37 | 98.9 to 99.0 | 0 |
| `cogentco`, 201 | 99.80 to 99.84 | 99.7 to 99.8 | 0 |

## What gained nothing

Each of these gained at most 0.01 points.

- Five other shapes of the utility tiers. Claims weighted by path price, tripled burst claims, and
  bursts concentrated on the widest paths. Four standbys, or ten burst paths.
- Other values of the budget penalty, the churn penalty, the latency cost and the gain that a new path
  needs. Four rounds of path generation; one round loses 0.02.
- Ending path generation on its traffic-weighted gain. It also starved five times as many pairs after a
  failure.
- A better forecast. Fitted with hindsight, per-source and per-target factors, the last change and the
  distance from the history's forecast together lower the absolute error from 11.44% to 11.18% under
  heavy drift, from 10.76% to 10.63% on an ordinary day, and from 11.94% to 11.86% on Abilene. The best
  single term, the history's forecast, changed throughput by +0.001 and -0.005.

A hundred refinement steps gained 0.01 and 0.026. Doubling the step sizes gains half of that at no cost.

## The time of one step

A step visits 25,000 paths and 96,000 hops.

| Implementation | Samples | Time per step |
| --- | --- | --- |
| numba loops over the samples | 64 | 7 to 13 ms |
| scipy's sparse products | 16 | 3 to 7 ms |
| one vector operation from memory to memory | 32 | 2 to 8 ms |
| vectors in registers, four passes | 32 | 1.1 ms at best |
| **the same, with each entry repriced just before its first use** | 32 | 0.5 ms at best |

## Starved pairs

There were two causes. A pair held to its protected tenth starved when it burst more than tenfold. We
expected the headend to be able to fix that. But in the case that we traced, its whole allowance into
the target was that pair's 0.96 Gbps, so only a larger protected fraction helps.

After three bundles fail on `longhaul`, a slice's pairs across a cut can get about 2% of their demand in
total, and the solver gives that to the cheapest pairs. We found and tuned this on seeds 201 and 202, so
they are not held out for it. Cells count pairs under 1%, summed over the cycles.

| Design | Seed 201 | Seed 202 |
| --- | --- | --- |
| one protected tier | 53 | 1,179 |
| a second tier: the first 2% at slope 9 | 45 | 477 |
| **2% of each pair reserved after the solve** | 7 | 390 |
| both | 7 | 294 |

None costs throughput. We left out the second tier, which would slow every solve. The remaining pairs
need a larger [minimum share](minimum-share.md).

## Limits

**Half load.** Suppose that only the links into each target limit traffic, that they carry no transit,
and that all their capacity is divided by the exact rates of the cycle before. Bursts still lose 0.039%,
0.055% and 0.031% on seeds 101 to 103 (`python -m experiments.burst_bound`). The target permits 0.05%.
In the slice that we traced, pairs above three times their estimate had 98% of the loss, and those above
five times received 5.1 times their estimate from an allowance of 5.4 times into the target.

**The worst cycle of a day.** On seed 101, rates above twice the pair's previous rate are 0.4% of all
traffic in the median cycle, and 1.0% to 1.4% in the five burstiest. Each of those has one pair that
rises by 3.6 to 6.2 Tbps, to 4 to 15 times its rate.

**A replan inside the cycle** gains more than any of the above. In `python -m experiments.overflow_request`,
pairs change at random moments and vary by 5%. A router that drops over 1% reports meter readings with 6%
noise, and the new plan is in force 30 s later. This is one slice of seed 201, without rollout losses.

| Workload | One plan per cycle | With requests | Replans per cycle |
| --- | --- | --- | --- |
| `half-load` | 99.94 | 99.98 | 0.5 |
| `peak` | 99.67 | 99.84 | 2.7 |
| `heavy-drift-1.3` | 91.36 | 91.96 | 9.0 |

It is not in the product, because a scenario gives a controller one counter read per cycle.

## Later

With replans inside a cycle this gains 0.02 points for half of the planning time, so only safe plans still use
it. See [planner-speed.md](planner-speed.md).
