# The minimum share, and surges on a small network

## Starved pairs

With three large bundles down on `longhaul` (seed 103), up to 78 pairs got under 1% of their demand
in a cycle. Solving each slice on the true demand showed why: the two worst slices held 0.2% to 1% of
nearly every arc that limited them. Training samples only some failures, and on the detours of all
others a slice has the minimum share, then 1% of an even one. No planner tier can add capacity to that.

| Minimum, of an even share | Starved pairs | `longhaul-failures` 103 | `peak` 101 | `heavy-drift-1.3` 101 |
| --- | --- | --- | --- | --- |
| 1% | 78 | 96.99 | 99.11 | 92.49 |
| **3%** | 0 | 97.02 | 99.13 | 92.41 |
| 5% | 0 | 96.93 | 99.13 | 92.31 |

Cells are percent of the optimum, from `benchmarks.throughput` with `training.MIN_SHARE` changed. We took
the smallest value that worked. It was chosen on these reported seeds, so they are not held out for it.
`heavy-drift-1.3` lies at 95% of central, and its cycles below that rose from 7 to 10 of 12.

The single starved pair in two overloaded `backbone` runs remains, and has another cause. Each was held
to its protected tenth and then surged within one cycle: from 62 to 832 Gbps with 6.6 delivered, and from
8.5 to 102 with 0.92. A headend protects a pair only up to the plan's limit, so the pair starves until the
next plan. Protecting a tenth of the offered rate instead is untried.

## Promise 5 on `demo`

Seed 101 missed 95% of central at half load, which looked like a fault in the shares of an idle network.
But two of its pairs surge to 18 and 39 times their maximum in the history, and are 36% of all traffic in
the busiest row. `benchmarks.operations` holds that row constant. It delivers 94.8%, all of the loss is
`share`, and a deployment provisioned from the recent traffic delivers 100.0%.

    uv run python -m experiments.shares.small_network [--seeds 101 ... 110]

A cell is the mean, then the worst cycle of any seed, in percent of central.

| Variant | Seeds 1-9, load 0.5 | load 1 | Seeds 101-110, load 0.5 | load 1 |
| --- | --- | --- | --- | --- |
| minimum 1% | 99.93 / 98.2 | 99.29 / 94.6 | 99.90 / 97.5 | 99.14 / 94.9 |
| **minimum 3%** | | | 99.90 / 97.6 | 99.13 / 94.4 |
| minimum 15% | 99.92 / 98.0 | 99.32 / 93.8 | 99.88 / 96.4 | 99.10 / 94.3 |
| claims end at 1.5 times the load, not 4 | 99.93 / 98.2 | 99.43 / 94.7 | | |
| training also on pair bursts of sigma 1.2 | 99.93 / 98.2 | 99.38 / 94.3 | 99.87 / 96.4 | 99.08 / 94.2 |

No variant removes the miss at load 1: share reserved for one slice's surge is taken from another slice's.
The limit is stated in [promises.md](../docs/reference/verification.md). Removing it needs
[shares that change at run time](dynamic-shares.md).

## The cost on Abilene

We learned this only after the change: the whole of week 2 at load 0.9 falls from 99.06% to 98.88% of
central, which misses its target of 99%. We kept 3% all the same. At 1%, a failure on `longhaul` starves
pairs outright, which an operator would mind more than 0.18 points on one loaded network. We did not
try values in between on Abilene.
