# Allowances and hedging

**Partly reversed.** The forecast no longer reverts to a long-run mean. With a read every 10 s, that changed the loss by at most 0.002 points on `peak` and `heavy-drift-1.3`.

## The problem

The first planner delivered 98.89% of the optimum at peak load (`backbone`, seed 1). We solved the true
demand exactly under one more constraint at a time:

| Constraint | Of the optimum |
| --- | --- |
| each slice inside its shares | 99.94% |
| each headend inside its allowance, on any paths (an exact maximum flow) | 99.04% |
| on the plan's paths only | 99.03% |
| as the headend's heuristic found it | 98.89% |
| the plan's own limits, with no headend step | 98.44% |

So 0.9 of the 1.1 points were lost in dividing a share among 22 routers before the traffic is known.
With the true demand as its estimate the planner delivered 99.94%. Seven tenths of the loss was on pairs
above 1.5 times their estimate, which are 2.6% of the traffic.

## What we tried, in order

Seed 1, four settled cycles, percent of the optimum. The headend of
[headend-fitting.md](headend-fitting.md) is in every row.

| Design | `peak` | `heavy-drift-1.3` |
| --- | --- | --- |
| A. Allowance = hedged flows (tiers to 6 deviations) + the remainder divided by iteration | 98.96 | 92.51 |
| B. A + standby paths over each last hop | 98.98 | 92.52 |
| B with the remainder divided by summed rates | 99.03 | 92.59 |
| B without any hedging | 99.13 | 92.45 |
| C. Allowance = expected flows + the remainder by standard deviation | 99.19 | 92.87 |
| C without hedging | 98.97 | 92.63 |
| C without hedging, with a penalty of 0.05 on budget utilization | 99.16 | 92.70 |
| C with bursts claimed in proportion to a path's spare budget | 99.22 | 92.87 |
| C with seven tiers from -2 to 2.5 deviations | 99.21 | 92.95 |
| D. C with the last two, a penalty of 0.03, larger burst claims and exponent 0.45 | 99.26 | 92.94 |
| D + 15% reversion of the forecast toward a long-run mean | 99.28 | 93.05 |

The first guess was wrong. We expected bursts to lack paths, and built last-hop standbys and an
iteration that moves spare budget to the entries that limit single bursts. Together they gained nothing
at peak load. The useful result was an accident of the sweep: switching hedging *off* gained 0.15. A
hedge per pair reserves the sum of the pairs' deviations, but a headend pools its policies and needs
only the root of the sum of squares. The hedges were holding budget on arcs near the source, where a
hundred pairs average out, and leaving nothing to divide. In C the hedged solve still chooses the
splits, which keeps load off tight arcs, but only the expected load is reserved.

## Each part by itself

`python -m experiments.planner_ablation` removes one part at a time on a held-out seed; the table is
[below](#each-part-by-itself-in-release-020).

- Path generation matters most, and only when traffic has left the forecast.
- The budget penalty and the anchor buy no throughput in the final design. They lower churn.
- Once hedges are released, the iteration that we had discarded ties with the closed form: 0.03 better
  on `peak`, 0.05 worse on Abilene. We kept the closed form, which is six lines and has no loop.
- Deviations learned per pair help on Abilene and hurt on synthetic traffic, whose pairs all have the
  same noise. With one deviation for all, with the geometric mean of both, and with the learned one:
  Abilene at 0.9 gives 98.52, 98.61 and 98.66; `peak` gives 99.27, 99.26 and 99.24. We use the mean.
- A fixed reversion would bias the forecast for an hour after a permanent step, so the estimator fits the
  coefficient. The first version tracked the excursion incrementally with clipping, and one corrupt
  read left an estimate 45% too high. It now stores the mean and keeps unconfirmed steps out of it.
- Protecting 20% of each pair in place of 5% raised p1 satisfaction under overload from 6% to 19% for
  0.02 points. We chose 10%, because the cost should grow on longer paths and at higher loads.
- A latency cost of 0.03, 0.06 and 0.1 gives a stretch at half load of 1.094, 1.073 and 1.058, and
  93.03, 93.01 and 92.96 under overload. We chose 0.05.

## What was left

[sampled-allowances.md](sampled-allowances.md) continues from here.

Half load delivers 99.8% to 99.9% against a target of 99.95%. At peak load a pair that bursts to 3 to 5
times its estimate got 2.1 times. On this traffic, limits of 4 times the estimate on every pair would
still lose 0.08%, so the target needs about 5 times on every pair at once, from a network whose mean
utilization is about 0.35. Doubling the burst paths gains nothing. The next step is a protocol change: a router
that is dropping traffic asks its controller for a new division inside the cycle. The run with true
demand bounds that gain at 0.7 points at peak load and 2.4 under overload.

A pair could get under 1% of its demand, though not zero. With three large bundles down on
`longhaul` (seed 103), over a hundred pairs of one slice got less than their protected tenth, and the
worst got 0.5%. In a replay without the protocol, a second tier (the first 2% at slope 10) lowered the
count under 1% from 78 to 37 at no cost in throughput, but left the minimum unchanged. We did not keep
it. The cause was the slice's very small share of the arcs that remain across the cut; see
[minimum-share.md](minimum-share.md).

## Each part by itself, in release 0.2.0

Percent of offered traffic in settled cycles of seed 101, with churn in parentheses. The default headend
pools, spills over, and also moves other policies aside. "Varying traffic" adds independent 15% noise to
each pair inside the cycle.

| variant | peak | heavy-drift-1.3 | longhaul | abilene-0.9 |
| --- | --- | --- | --- | --- |
| default | 99.10% (2.8%) | 91.78% (4.5%) | 99.60% (1.2%) | 95.20% (1.0%) |
| headend: no fitting | 97.43% (2.2%) | 89.81% (3.9%) | 98.56% (0.8%) | 94.25% (0.8%) |
| headend: pooling only | 98.17% (2.2%) | 90.51% (3.9%) | 99.20% (0.8%) | 94.92% (0.8%) |
| headend: pooling and spill-over | 98.91% (3.0%) | 91.45% (4.4%) | 99.54% (1.4%) | 95.18% (1.1%) |
| varying traffic: no fitting | 95.76% (2.2%) | 87.77% (3.9%) | 97.51% (0.8%) | 92.96% (0.8%) |
| varying traffic: fitted one sample late | 95.29% (3.5%) | 87.61% (5.0%) | 97.37% (1.5%) | 93.17% (1.2%) |
| varying traffic: fitted in time | 98.79% (3.5%) | 90.62% (5.0%) | 99.46% (1.5%) | 94.58% (1.2%) |
| no path generation | 99.05% (3.2%) | 90.79% (4.4%) | 99.59% (1.5%) | 95.20% (1.0%) |
| no refinement | 99.06% (2.7%) | 91.60% (4.2%) | 99.59% (1.1%) | 95.19% (1.0%) |
| with the network solve | 99.09% (2.8%) | 91.76% (4.5%) | 99.61% (1.3%) | 95.20% (1.0%) |
| no hedging | 99.07% (2.3%) | 91.64% (4.5%) | 99.59% (1.0%) | 95.17% (1.0%) |
| no budget penalty | 99.10% (3.7%) | 91.78% (4.6%) | 99.60% (2.3%) | 95.20% (1.1%) |
| no churn penalty | 99.08% (4.4%) | 91.76% (6.3%) | 99.59% (1.8%) | 95.20% (1.3%) |
| no burst paths | 99.03% (2.6%) | 91.74% (4.4%) | 99.58% (1.2%) | 95.20% (1.0%) |
| no mean reversion | 99.08% (3.4%) | 91.68% (5.1%) | 99.58% (1.4%) | 95.15% (1.2%) |
| claims by summed load | 99.07% (2.8%) | 91.78% (4.5%) | 99.58% (1.2%) | 95.15% (1.0%) |
| claims by iteration | 99.11% (2.9%) | 91.79% (4.5%) | 99.62% (1.3%) | 95.21% (1.0%) |
