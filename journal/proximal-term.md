# The proximal term, and where churn comes from

## The problem

All changes together moved 5.2% of the traffic per cycle on `peak`, 8.6% on `fluctuation` and 265% on `on-off-1.3`. The aims were 3%, 6% and 150%.

To attribute the churn, we recorded the shares of one simulation and replayed single slices against that record, with the real controller and routers.
Unless stated, figures are from slices 0, 3 and 6 of seed 1, without the first cycle. `python -m experiments.replan_ablation` has the main variants for whole networks.

| Churn in percent, by the event that changed the policies | `peak` | `fluctuation` | `on-off-1.3` |
| --- | --- | --- | --- |
| a headend's refit after its traffic changed | 0.9 | 1.2 | 13 |
| a refit after shares changed | 0.5 | 0.6 | 43 |
| the first phase of a rollout | 2.5 | 4.7 | 105 |
| the second phase | 1.2 | 1.4 | 90 |

The refits are the floor for given shares and allowances: 1.4%, 1.8% and 56%. A linear program that admits the most and then moves the least moved 0.50% per
recorded refit on `peak`, and the headend moves 0.55%. So the headend had nothing to give. Plans caused three quarters of the churn, for two reasons:

- The anchor was the last *solution*. The headends had left it 9 s earlier, so the plan moved their traffic again.
- The solution includes headroom. When only the headroom had to move, scaling the solution down to the estimate changed the split too.

## What we built

The anchor is now a prediction of the headends' present flows. When headroom is released, the anchor's flows are released last. The weight of the
term is 6 while the anchor loses nothing, and falls with its loss. Each allowance first gets a margin of four deviations of its planned load.

Each row undoes one part. A cell has the lost traffic and the churn, in percent. These runs had a budget penalty of 0.025 and four deviations of headroom.
Those of `on-off-1.3` also had the [hold-down of transfers](partial-replans.md#under-overload). All three were later removed.

| Variant | `peak` | `fluctuation` | `on-off-1.3` |
| --- | --- | --- | --- |
| all parts | 0.035, 3.1 | 0.051, 4.4 | 3.18, 163 |
| no proximal term | 0.035, 9.9 | 0.047, 18.7 | 3.24, 267 |
| a weight of 0.4 | 0.034, 3.5 | 0.048, 5.4 | |
| no margin | 0.034, 3.4 | 0.052, 5.1 | 3.19, 166 |
| no link penalty | 0.035, 3.3 | 0.053, 4.7 | |
| no link or budget penalty | 0.037, 3.6 | 0.054, 5.4 | |
| no [partial replans](partial-replans.md) | 0.032, 3.0 | 0.045, 3.9 | |
| the planner before this work | 0.032, 5.1 | 0.048, 7.9 | 3.31, 250 |
| **as built**, with a pacing interval of 18 s | 0.035, 3.2 | 0.053, 5.0 | 3.31, 167 |

Added alone to the earlier planner, the anchor took `peak` from 5.1% to 4.3%, and a weight of 6.4 took it to 4.2%. The anchor with a weight of 4.8 gave 3.3%.
Under overload the anchor gains almost nothing, because full arcs force most moves. There the gain is from fewer plans.

## Costs

- Mean latency is 0.5% higher after seven cycles of `peak`, and was 1.1% higher over 40 cycles of `ordinary-day`.
- On `conduit-cut`, 6 pairs have a needless detour in place of 2.
- Failures on `longhaul` lose as much as before, within 2.5%. Of five shared-risk groups on `peak`, the worst lost 13,134 Gb in place of 5,905, so the mean rose from 4,655 to 6,043.
  We did not find the cause.
- The prediction added 45% to a warm planning step before it was optimized.
- With classes, `heavy-drift-1.3` lost 1.589% in place of 1.581% (slices 0 and 3). Limiting the weight to 0.4 under overload had recovered 0.04 points.
- On `peak`, 0.0017% of interactive traffic exceeds its latency bound, against 0.0008% before. It was 0.0096% at first, and 0.0066% with a weight of at most 0.3 for that class.
  The rest came from releasing headroom, which also removed interactive flow that had just returned to a bounded path.

## What failed

| Attempt | Result |
| --- | --- |
| A linear cost of 0.03 per Gbps above the anchor, in the solver | 3.2% on `peak` with the new anchor and 4.4% without, which the quadratic term matches with no change to the kernels. At 0.3, `heavy-drift-1.3` lost 0.45 points and the solver stalled. |
| The headend's own algorithm as the prediction | 0.2 to 0.3 points less churn, but it takes up to 22 rounds in place of 3. |
| An anchor that includes all of a pair's headroom | It protects headroom against unserved traffic, and lost 0.08 points under overload. Half of the headroom that fits is included. |
| A high weight at all times | It preserved the routing for static shares after the first transfer: 4.1% on `peak` in place of 3.6%. |
| One high weight for all pairs | The totals showed no cost, but it limits how much of a small pair's lost traffic one plan can restore. A pair's weight now falls with its own loss. |
| A margin that ignored idle pairs | It took their headroom, and `on-off` lost 0.51% in place of 0.44%. With them it loses 0.42% to 0.43%. |
| A budget penalty of 0.025, and four deviations of headroom | Together 0.6 points less churn on `fluctuation`, but failures lost up to 3% more on `longhaul`. |
| A headend that only fills spare allowance | 16% to 39% less moved per refit, and 0.04 to 0.17 points more loss. |
