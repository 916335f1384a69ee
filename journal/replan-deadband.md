# Fewer plans and less churn

**Partly reversed.** The proximal term has [another anchor and weight](proximal-term.md), and an overloaded slice now [paces its plans](partial-replans.md).

## The problem

In release 0.3.0 a router got 11 plans per cycle on `peak` and 101 on `on-off-1.3`, which moved 8% and 534% of all traffic. A controller
replanned whenever its demand or shares left a fixed deadband. We applied the old and the new plan to the true traffic at each
replan. On `peak`, only one replan per cycle gained over 0.1%, and most of the others gained nothing.

The floor is two plans per cycle: one renews the lease, and the next extends the bridge time. Churn has a floor too. On `peak`
the headends move 1% of the traffic when it changes and 1% when the shares change, and the next plan moves that back or elsewhere.

## What each measure gains alone

`python -m experiments.replan_ablation` has the variants. These runs are of seed 1, with slices 0, 3 and 6 (slice 3 for `on-off-1.3`),
and predate the last row's change and the final share deadband. A cell has the lost traffic and the churn in percent, and the plans per router and cycle.

| Variant | `peak` | `fluctuation` | `on-off-1.3` |
| --- | --- | --- | --- |
| all measures | 0.108, 7.2, 4.6 | 0.051, 9.8, 12.3 | 4.40, 292, 116 |
| fixed deadbands in place of the estimated gain | 0.107, 7.9, 9.1 | 0.047, 11.6, 31.2 | 4.37, 300, 124 |
| each cycle planned from its first read | 0.111, 7.6, 6.3 | 0.052, 10.0, 13.4 | 4.40, 293, 118 |
| a proximal term of 0.1 in place of 0.4 | 0.109, 8.1, 4.8 | 0.051, 11.2, 12.6 | 4.40, 330, 116 |
| no proximal term | 0.110, 10.6, 5.1 | 0.050, 13.8, 12.8 | 4.43, 483, 114 |
| the planner forgets idle pairs | 0.108, 7.2, 4.6 | 0.051, 9.8, 12.3 | 4.35, 310, 116 |
| new backup paths in every plan | 0.109, 7.3, 4.8 | 0.051, 9.9, 12.5 | 4.41, 293, 116 |
| rejected: a replan cost of 0.06 s in place of 0.015 | 0.113, 7.0, 3.5 | 0.065, 9.1, 7.8 | 4.50, 270, 90 |
| rejected: a replan cost of 1 s | 0.136, 6.8, 2.3 | 0.193, 8.8, 3.2 | 4.93, 213, 48 |
| rejected: no second phase after a grant of 96% | 0.134, 7.4, 3.4 | 0.072, 10.5, 7.5 | 5.23, 254, 77 |
| added: a detour returns wholly or not at all | | 0.045, 7.6, 11.9 | 4.38, 289, 116 |

- **Idle pairs.** Their splits changed with every plan and refit, which was 235 of the 534 points of churn on `on-off-1.3`. That fell to 7 once planner
  and headend kept them. Headroom for an idle pair's last rate cuts the loss on `on-off` from 0.91% to 0.56%. Under overload it first cost
  0.12 points, and 0.04 once it was limited to the spare budget of the pair's paths.
- **The second phase** can almost never be omitted. Allowances sum to the whole share, and each plan moves 2% to 6% of them.
- **Detours.** Moving part of a detour back filled the shortest path exactly, so it overflowed at the next change. Filling only 80%
  gained the same, but detoured traffic that fits. The chosen rule adds 0.5% of latency.
- **The stronger proximal term** alone failed the test that one plan follows a large change. It applies only while the budget is steady.
- **After a failure** a loss of 0.005% for one cycle would be 9,000 Gb, as much as the failure itself costs. The threshold is then 15 times lower.
  The mean loss of five bundles and five groups was 2,477 and 8,485 Gb on `peak`, against 3,018 and 8,662 before. On `longhaul` it
  was 14,392 and 32,399, against 14,313 and 33,531.
- **A cost:** with fewer and smaller steps, the solver converges more slowly. On `conduit-cut`, two pairs still have a needless detour after two cycles.

## What failed

| Attempt | Result |
| --- | --- |
| a proximal term of 1.5 or 4 | under 1 point less churn, and up to 0.03 points more loss |
| a proximal term weighted by each path's split | no less churn at equal stiffness |
| a linear cost of 0.02 to 0.04 for opening a path | up to a quarter fewer paths with traffic, but the same churn |
| ending path generation by the gain that the proximal term permits | one solve fewer, for 0.015 to 0.03 points under overload |
| a timeout of 12 scenario seconds for the second read | in cycles of 12 s the read had 0.1 s to arrive. The median cycle latency rose from 0.38 to 0.77 s, probably for this reason. The read now has 1 s, and such cycles do not wait |

## What is left

Under overload, every transfer of shares needs a plan, and moves about twice the fraction of the budget that it changes. So the
share protocol sets the number of plans there. A controller that plans less often only loses traffic, as the rejected rows show.

A warm planning step is as fast as before: reusing backup paths saves 3 ms of 28, and the stronger proximal term often costs another solve.
A refit takes 0.9 ms on `peak` and 1.8 ms under overload. Its 34 passes over the hops take 7 microseconds each, a floor of 0.25 ms.
With 35 plans and refits per cycle that is 4% of a router's CPU time, so we left it.
