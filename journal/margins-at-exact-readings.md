# What margins may cost if the readings are exact

## The problem

Three of 1,000 random networks had a cycle under 95% of central. The [budget](one-budget-for-protections.md) let margins cost 4.7% if the lenders' readings were too high by their error.
Where that error is small, or lower rates would leave nothing more to carry, they cost those 4.7% in every run. A restart or a controller's estimate then took the last 0.3%.

## Options

The worst cycle, of central. Simulated, single runs; all of these seeds were used for tuning.

| Change | 42547 | 42733 | 42973 | 41594 | Tests of lenders |
| --- | --- | --- | --- | --- | --- |
| None | 94.96 | 94.0 | 94.6 | 97.2 | pass |
| The controllers' limits at 1% and 2% | 95.0 | 94.4 | 94.6 | 97.2 | not run |
| No scatter | 95.0 | 94.3 | 94.6 | 97.3 | not run |
| A budget of 4% | 95.3 | 94.6 | 95.3 | 93.1 | not run |
| A budget of 3% | 95.5 | 95.4 | 96.3 | 98.0 | 8 fail |
| A second limit of 3% at exact readings | 94.96 | 95.0 | 95.8 | 97.2 | pass |
| The same at 2% | 95.0 | 96.1 | 96.8 | 97.2 | not run |
| 2%, and a discounted reading precedes margins and floods | 96.2 | 96.1 | 97.2 | 97.2 | 2 fail |
| **2.5%, and a discounted reading precedes only margins** | 95.9 | 95.5 | 96.4 | 97.2 | pass |

A large lender needs the 4.7%, which mostly covers its reading's error and not a margin. The second limit does not bind there.
Seeds 9230 and 40824 stay at 95.4%: their lenders' readings are 3 to 7% too high.

## A denial without a fault

Seed 41594 fell to 93.1% by another cause. Two relays' claims on one link summed to 101.1%, so one slice lacked 1.3% of its expected share, all of it headroom.
It took that for a denied loan and retained its static routing for five minutes, which denied the other slice's loans in turn.

Requiring a loss at the present rates fixed that, but beside a slice that claims everything, the worst other slice then fell from 99.7 to 98.2% of static shares.
A shortage of 2% now suffices too. That restores 99.7%, and the seed has 97.4% with the budget of 4%.

## A step "settles in 35 s"

It does not. In `demo-step` on seed 101, the step loses under 1% throughout. An unrelated burst of 3.6 Tbps starts 30 s later and settles in 5 s, and the measure counts any later second.
The workloads `*-isolated-step` and `*-isolated-burst` hold the other traffic constant; the [benchmark](../docs/benchmarks/throughput.md#step-response) has both measures.
On `backbone` at 1.3 times the peak, short readings arrive after 1.7 s, bids follow until 2.4 s, and the plans for the new shares are in force after 4 s.

## Throughput under overload

`peak-1.3` on seed 7, the second of two cycles, single runs. No change was kept: the two that gain also raise the churn.

| Change, alone | Of the optimum | Churn |
| --- | --- | --- |
| None | 99.31% | 24.0% |
| No slack in the relays' solve | 99.38% | 26.2% |
| Publish for a gain of 10% of the remaining loss, instead of 30% | 99.34% | 26.7% |
| The relays' link penalty at 0.03, and latency cost at 0.02 | 99.31% | 23.8% |
| The controllers' costs at a third | 99.31% | 24.5% |
| Their churn penalty under overload at 1 instead of 0.4 | 99.31% | 23.9% |
| Half, or 1.5 times, their planned headroom | 99.31%, 99.30% | 24.6%, 23.7% |
| A protected value of 1.5 instead of 3 | 99.31% | 24.0% |
| A third of the least allowance for backups | 99.32% | 23.4% |

The objectives are not the limit. In that cycle the shares change only at 2 and 11 s, and a slice's other plans follow its own estimate.
A controller and a relay have independent errors, so giving the controller the routers' readings could cut the estimate's error by 30%. That was not built.

## `conduit-cut`

Its worst pair has 99.4% on seeds 102 and 103, which is the 2 s of the cut. On seed 101 a pair of 0.7 Gbps lacks 0.02 Gbps for one cycle, on an arc at 93%.
No controller replans for so little. It is not fixed.
