# The weights of the regularizer

**Partly reversed.** The default mode no longer solves the whole network. [The last section](#the-penalty-in-the-default-mode) has the penalty that replaced that solve.

## The problem

The published design reports 14 times less excess traffic from a squared-utilization penalty. Our first
table (`python -m benchmarks.regularization`, seed 101, peak load) showed 1.5 times.

| Link penalty | Split penalty | Disagreement | Excess Gbps | Stretch |
| --- | --- | --- | --- | --- |
| 0 | 0 | 3.09% | 12,655 | 1.022 |
| 0.02 | 0 | 1.90% | 5,424 | 1.053 |
| 0 | 0.1 | 1.22% | 9,869 | 1.052 |
| 0.02 | 0.1 | 1.08% | 8,238 | 1.054 |
| 0.1 | 0.1 | 1.04% | 5,146 | 1.073 |
| 0.3 | 0.1 | 1.15% | 4,931 | 1.095 |

## What we found

Both penalties together were worse than the link penalty alone. The split term is centred on the
lowest-latency path, so that an idle network has no stretch. At 0.1 it pulls traffic onto that path five
times harder than the link penalty pushes it off a full link. We lowered it to 0.02. That choice used seed
101, so [the published table](../docs/benchmarks/regularization.md) is from seed 102: the disagreement
stays at 1.0%, and the excess is 2.2 times below the LP's.

The ratio depends on the load far more than on the weights: it is 71 at half load, where the penalty
has empty links to move traffic to. At peak load 1% of the links are above capacity under every weight
that we tried. A link penalty of 0.1 removes another quarter of the excess for a stretch of 1.10,
and 0.3 is no better, so the default stays at 0.02.

## Inside budgets

We expected the link penalty to lower peak utilization and churn in mode `budgeted`. It does neither:
the 99th percentile link is at 91.4% with it and 90.7% without. The slice's own budget penalty already
spreads the load. The whole-network solve takes about 40% of a planning step of 130 ms. It stays because
all three modes then share one pipeline and the cycle is far inside its time limit. It is the first thing
to remove if planning time ever matters.

We later removed it from mode `budgeted`, and spent its time on [sampled allowances](sampled-allowances.md).
`experiments/planner_ablation.py` keeps it as a variant. On seed 1:

| | Half load, with | without | Peak, with | without |
| --- | --- | --- | --- | --- |
| admitted | 99.90% | 99.90% | 98.99% | 99.00% |
| p99 link | 56.5% | 56.1% | 94.8% | 94.2% |
| stretch | 1.075 | 1.065 | 1.101 | 1.096 |
| churn | 1.0% | 1.0% | 3.5% | 3.4% |

## The penalty in the default mode

After that removal, `link_penalty` and the mask had no effect on default plans. Estimating the other
slices' loads needs the whole-network solve. The sum of `load^2 / budget` over the slices bounds a link's
squared utilization and needs no such estimate, so the default mode now applies `link_penalty` in that form on
regularized arcs. A smaller penalty stays on all arcs: with neither, the 99th percentile link at half load
rises from 63% to 80%. The link penalty changes throughput by under 0.01 points on seed 102, and gains stale
plans 0.05 on seed 1. [The table](../docs/benchmarks/regularization.md) has its effect on disagreement and churn.
