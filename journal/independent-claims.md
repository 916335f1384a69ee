# Claims from one whole-network solve in each relay

**Partly replaced:** [the budget of the margins and the deadband](one-budget-for-protections.md).

## The problem

In 0.5.0 the slices agreed through up to 150 synchronous rounds of prices over a second, logit routing model. The rounds ran on the
relay's event loop, behaved differently on small networks (`has_cheap_rounds`), and needed a bid filter, a load reserve, four kinds of
margin and a dozen flags. The margins stacked, and idled up to 10% of a link. A slice's `bulk` displaced another's unforecast `interactive`.

## The design

Relays exchange readings. Each solves the whole network with the controllers' solver, and claims its own slice's load.
The router's core (`router/shares/lending.py`) only emits a job and takes its result. Every numerical decision, including when to solve,
publish and recall, is in `te/shares/bidder.py`, which the simulation calls directly and a real relay runs in a child process.

- **Peers send readings, not guaranteed rates.** Each relay computes all slices' static routings itself, and only when traffic does not fit.
  That costs about as much as one more whole solve, and leaves one untrusted input.
- **The forecast is the provisioned share.** Routers have no forecast matrix, so a slice without readings is left out together with its shares.
- **A publication is contagious.** A borrower's claim is useless without the lender's lower retention, and two relays can decide a
  borderline deadband differently. So a relay that publishes requests the others' bids. A requested bid requests nothing, so it ends.
- **A frozen slice does not bid its frozen paths.** That would make a controller's plan an input of other slices' shares. Its held share is
  scaled by the factor by which nearly all of its pairs have fallen, which is right for any paths. `FrozenShares` therefore remains.

The price rule is in `experiments/shares/price_rule`, and is a variant of `experiments.shares.rules`. Its messages are in commit 2586a361.

## Results

CPU time of one relay's warm solve on `backbone`: 0.03 to 0.05 s where traffic fits, 0.2 to 0.3 s at 1.3 times the peak, and about 1.1 s with classes and
a flood of `bulk`. A cold one takes 0.4, 0.7 and 2.7 s. The child process needs about 2 s to start with a compiled cache.

Simulated. "First" is commit 26c5c020, with a split penalty of 0.05 and no churn penalty. Seeds 7 and 20081 were used for tuning afterwards.

| Measure | 0.5.0 | First | With a churn penalty of 0.15 |
| --- | --- | --- | --- |
| `peak`, seed 211: of the optimum; churn of all changes; plans per router | 99.97%; 4.0%; 5.5 | 99.97%; 3.8%; 4.7 | 99.97%; 3.5%; 4.7 |
| `heavy-drift-1.3`, seed 7: the same | 98.55%; 33.7%; 27.7 | 98.78%; 45.6%; 31.5 | 98.79%; 41.6%; 31.4 |
| The same: lost to shares; stretch; p1 satisfaction | 0.58%; 1.137; 86% | 0.16%; 1.146; 78% | 0.16%; 1.146; 78% |
| Random networks from seed 20000: count; mean of central; worst cycle | 138; 99.95%; 95.8% | 713; 99.90%; 94.8% | |
| `share_guarantee` isolation on `demo`, seed 211, 22 cases: worst other slice; toward the flooded site | | 99.8%; 99.8% | |

The one miss, seed 20081, priced a lender's margin by the mean over its paths, although an unused claim idles the costliest one. With the maximum it carries 96.5% (0.5.0: 96.1%).

On `heavy-drift-1.3` the shares now lose only 0.16 points, and the rest of the gap is the controllers' estimates and lag. So no share rule can bring that row to much over 99%.
Churn and plans rose there, and the least served pairs get less. That is open. A deadband of 1.6% instead of 0.8% changed neither.
The other overloaded rows of `backbone`, `growth`, and the time from a failure to the final shares were not measured.

With the final settings, on seed 211:

| Measure | 0.5.0 | Final |
| --- | --- | --- |
| `demo-step`: of the optimum; churn of all changes; p1 satisfaction; seconds from a step to within 1% | 99.80%; 13.8%; 96%; 11 | 99.83%; 13.3%; 89%; 31 |
| `demo-cuts`: of the optimum; churn of all changes; refits per router | 99.72%; 107.7%; 65.6 | 99.77%; 92.6%; 35.5 |
| `share_guarantee` traffic on `shared-link`, 20 cases: worst cycle, of static | | 100.0% |
| Random networks 30000 to 30049: worst cycle | | 97.8% |

The step settles more slowly because of the capacity for recent peaks: with `peak_value` near 0 it takes 11 s, and the row carries 99.86%.
Remembering a peak only once a pair has returned to it should keep the bursts' protection without that cost. It was not tried.

With one slice of `backbone` entirely unforecast `interactive` at 1.3 times its traffic, and the others' `bulk` at 2.5 times, an LP inside the settled shares carries 99.96% of that slice (static shares: 94.2%).
On one link, 85 Gbps of unforecast `interactive` beside a flood of `bulk` gets over 98% in the simulation (0.5.0: 7 Gbps).

The rule has 1,089 lines and 46 named parameters. The files that it replaces had 1,493 and 90. The aim was half of both.

## Ablations

`python -m experiments.shares.views DEPLOYMENT heavy-drift-1.3 --seed 7`. Each relay reads its own slice 15% above or below the others.
A cell has the throughput of the optimum inside the shares, and the shares that move between two rows.

| Variant | Own high | Own low |
| --- | --- | --- |
| default | 98.76%; 3.3% | 99.26%; 3.6% |
| link penalty only on arcs above 30% | 98.75%; 3.3% | 99.26%; 3.6% |
| no link penalty | 98.60%; 3.0% | 99.27%; 3.5% |
| no split or churn penalty | 98.76%; 4.9% | 99.26%; 5.3% |
| no penalty | 98.32%; 5.0% | 99.24%; 5.6% |

So regularization adds up to 0.4 points under the worst disagreement, and removes a third of the shares' movement. Pruning changes nothing.
Most of the agreement comes from solving nearly the same problem. The link penalty also leaves headroom: when `peak` grew by 20% inside its shares,
they carried 99.89% with a penalty of 0.1, 99.70% with 0.03, and 99.48% without any penalty. A split penalty of 0.2 moved a fifth less, and cost 0.2 points in overload.

## What failed

- **A constant margin of 35% for `interactive`.** Its cost was hard to price, and random network 2102 carried 87%. The margin now follows the pair's recent peak, and a last solve without protections checks the cost.
- **That margin at the value of its traffic.** One pair's margin then displaced another's traffic: 98.3% instead of 99.96% above.
- **Dual prices as the cost of a margin.** A lender whose own margin overflowed a link discounted itself, although nobody else lost traffic. An arc on which only the slice itself drops has no price for it.
- **Treating every shortfall as a denied loan.** Other slices' recalls caused it, and the static retention then cost network 4108 1.5 points. A short slice now first requests new bids.
- **Discounting `interactive` like other classes.** It delivered 95.6% of 85 Gbps. It is now never discounted, so a reading that is far too high can idle over 5% of a link.
- **Keeping both old bounds on large lenders.** 0.5.0 delivered all of a lender's 85 Gbps of `interactive` by a margin of 4 Gbps, and for that reason idled over 5% beside a lender of 43 Gbps.
  No margin that shrinks with the reading gives both. The promise of 95% was chosen, and such a lender loses about 1% to noise.
- **A deadband per slice** did not help the burst test that suggested it. The cause was the split penalty, which put 12% of a lender's claim on a detour that its plan did not use.

## Open

- A slice without a controller can still lack an allowance on a narrow detour. The rule cannot know of a controller's fault, and nothing new was tried.
- Swaps inside a slice every 20 s are a matter of its controller's reads, and were not changed.
- A relay that reports plausible false readings can make others yield lower classes, and pairs on several full links. Real traffic of that size must have that effect.
