# Replanning some routers, and pacing under overload

## The problem

A router got 4.8 plans per cycle on `peak` and 98 on `on-off-1.3`. The aims were 3 and 30. The method is that of [proximal-term.md](proximal-term.md).

Every replan cost each router two plans. The floor is one replan per cycle, which renews the lease and then extends the bridge time.

| Replans per cycle, by trigger | Cycle | Demand | Shares |
| --- | --- | --- | --- |
| `peak` | 1 | 0.5 | 0.5 |
| `fluctuation` | 1 | 4.7 | 0.4 |
| `on-off-1.3`, whose traffic changes 10 times | 1 | 19.3 | 23.5 |

## With spare capacity

At each replan of slice 3 we also planned only some of its routers, inside the share that the others left, and applied both results to the true traffic.

| Typical part of the full replan's gain | 4 routers | 7 routers | 11 routers |
| --- | --- | --- | --- |
| `fluctuation` | 95% | 97% | 98% |
| `peak`, the replans after the cycle's own | 75% | 90% | 95% |
| `on-off-1.3` | 25% | 50% | 70% |

So a job tries 18% and 40% of the routers, and accepts a result only if it predicts almost no loss. Alone, this lowers the plans from 4.6 to 3.1 on `peak`
and from 11.0 to 5.7 on `fluctuation`. It loses 0.003 and 0.006 points.

| Attempt | Result |
| --- | --- |
| Accepting the subset without checking the result | The remaining loss became the new baseline. `fluctuation` lost 0.073% in place of 0.048%, and `heavy-drift-1.3` up to 0.08 points more. |
| Ranking the other routers by their spare allowance on the arcs that are needed | Five routers did as well as six that were ranked by size. The check makes the simpler ranking safe. |
| Partial replans in the small slices of `demo` | 0.04 points more loss on `demo-on-off`. Slices of under eight routers are now planned whole. |
| Making every plan wait 3.3 s for the shares | 3.5 plans on `peak` in place of 4.3, for 0.007 points. |

## Under overload

A change of `on-off-1.3` caused four replans. The first followed the read after 10 s and gained 2% of the traffic. A transfer then moved 7% to 9% of the slice's budget,
and the second replan gained 2% again. The next read and a second transfer each gained another 0.2% to 0.5%.

The estimator held a counter that had stopped as suspect for one read, so the first two plans saw the pairs that had started but not those that had stopped.
It now believes a pair that has been idle before. Believing every such counter at once cut the loss from 3.31% to about 2.92%.

Beyond that, every plan buys throughput. Whatever the rule, omitting one plan per router and cycle cost about 0.01 points:

| Rule | Loss | Plans | Churn |
| --- | --- | --- | --- |
| before this work | 3.31% | 88 | 250% |
| no pacing | 2.92% | 85 | 202% |
| pacing below an interval of 18 s | 3.31% | 53 | 167% |
| unchecked partial replans | 3.60% | 42 | 197% |
| the same, with fewer routers | 5.09% | 29 | 193% |
| a hold-down of transfers, without pacing | 2.98% | 66 | 189% |
| the hold-down and pacing | 3.18% | 46 | 163% |
| a wider deadband for transfers, and only 18% of the routers after a change of demand | 3.41% | 34 | 134% |

Pacing thus spends the estimator's gain on fewer plans, and no more than that. It applies only while a slice plans often: a cost that grew with the overload alone
lost 0.04 points on `heavy-drift-1.3`, whose plans last for minutes. On `fluctuation-1.3` and `step-1.3`, which have no such gain, a pacing interval of 20 s cost 0.04 and 0.05
points, and one of 15 s cost 0.00 and 0.02. At 18 s, the whole network reached 96.43% of the optimum on seed 101, against 96.52% before, with 52 plans and 180% churn.
So we chose 11 s, which gives 96.55%, 61 plans and 200%. Seed 101 is therefore not held out for this value. No rule reached 30 plans without a loss of throughput.

In the fault simulation on `demo`, a slice that lost 15% to 25% to a failed site replanned at nearly every read, because noise in that loss counted as a gain.
Nine of 48 schedules exceeded 60 plans per cycle. A slice that plans this often now ignores gains under 4% of its loss, and those nine reach at most 41.

The hold-down made the share deadband four times as wide for 25 s after a publication, which removes the second transfer. It was rejected because the worst cycle
of `heavy-drift-1.3` fell from 98.3% to 97.8% on seed 101.

## Throughput that we did not find

On `heavy-drift-1.3` (slices 0 and 3, a loss of 1.07%), none of these gained over 0.025 points: a solver gap of 0.02%, more path generation, a lower latency cost,
no allowance for backup paths, no protected tier, half the headroom, sampled allowances, and a headend that runs 80 rounds. The rest is the
[bias of the reads](counter-estimator.md) and the division into shares. On `on-off-1.3`, 1.7 of the 3.3 points are lost in the 10 s before any read can show a change.
Untried: combining the controller's reads with the routers' own readings, whose bias is independent.

## Starved pairs

An idle pair's allowance on a full arc could be under 1% of the rate at which it resumed. A router now keeps 5% of that rate, which its other policies use meanwhile.
