# A utilization ceiling across slices

## The problem

On an 18-site network one link ran at 89% without a fault, where 63% was possible. Nothing made a controller prefer a lower peak, and `plan --max-utilization` predicted a setting that no cluster had.

## A hard ceiling

Shares and allowances are fractions of a link. So the ceiling multiplies the capacity in the relay's solve, the controller's, the safe plans' and the headend's budget, and no message changes.
The headend's factor alone enforces it. The proof that shares sum to 1 then bounds the link in every state, and the others only avoid planning traffic that the headend would drop.

## A soft ceiling

| Option | Result |
| --- | --- |
| A price for load above the ceiling, inside the existing solves | Rejected on paper. It must exceed the value of headroom (0.35) and the churn penalty (up to 6), yet a path over three such arcs must cost less than its traffic (1) |
| Solve under the ceiling, and put the rest on what remains | Rejected on paper. The first flows are fixed, so it drops traffic that fits |
| Grant each slice two shares | Not needed: the soft part is the same fraction of every share |
| **One solve for the limits, and then the usual solves inside them** | Chosen. Priorities, classes, exclusions and backups need no change |

The first solve needs a limit that yields at a price. The kernel's four lanes are all in use, so the limit is instead a variable of the augmented Lagrangian, which has a closed form before each sweep.
On 24 random problems the resulting limits carry what HiGHS carries under the hard ones, within 0.1%, and stay at the ceiling whenever the traffic fits 2 points below it.

The price is convex, so that an excess spreads. With 238 Gbps on three routes of 100 and a ceiling of 60%, a price from 0.02 to 0.08 planned a peak of 95%, and one from 0.01 to 0.1 planned 91%.
The least possible peak is 79%, but it puts the excess on five arcs instead of mostly one. The routers reached 83%, because a headend fills its backups first. `plan` now models that.

A headend's rate limits extend to the hard ceiling. Limits at the soft one would drop a rise for the second until the refit, which is what a soft ceiling promises not to do.

## Results

The [benchmark](../docs/benchmarks/ceilings.md) has the figures. On the tuning seed 7 of `backbone`, two cycles, single runs:

| Ceiling of 75% | Of offered | Of the optimum | Peak | Churn | Plans per router |
| --- | --- | --- | --- | --- | --- |
| none | 99.97% | 99.97% | 99.6% | 5% | 4.9 |
| hard | 98.07% | 99.29% | 75.0% | 29% | 24.5 |
| soft | 99.97% | 99.97% | 97.9% | 33% | 27.6 |

That network does not fit under 75%, so the hard ceiling is the workload `peak-1.3` at another scale, with [its gap](margins-at-exact-readings.md#throughput-under-overload).
A soft ceiling that the traffic cannot meet costs as many plans as an overload, because the controller counts the excess as a loss. Counting only real loss would leave
the plan that precedes a transfer in force for a cycle. On the 18-site network under a ceiling of 55%, the first cycle peaked at 74% and the later ones at 64%. It was not built.

Without a policy, three simulated cycles of the 18-site network had byte-identical router logs before and after the change.

One of three runs as processes under the soft ceiling reached 75.2% for an instant, in the cycle with the highest traffic; its routers' counters showed 73.6%.
Planning 3% below a soft ceiling would leave room for such a rise. It needs a second solve wherever the ceiling is tight, and was not tried.

## Later corrections

The solve has a separate demand for interactive traffic, so that [a latency bound wins](bugs/soft-ceiling-overrides-latency-bound.md),
and a second solve settles [an excess within its gap](bugs/plan-exceeds-soft-ceiling-that-fits.md).
