# A large lender's margin idled 7% of a link

Found by a model that traced a miss of `benchmarks.random_networks` (seed 76).

**Symptom.** A lender with one pair of 80 Gbps left 7 Gbps of a full link idle, even with exact readings.

**Cause.** It retained 8.5% above its reading, whatever part of the link that was.

**Fix.** On a contended arc the margin is at most 3% of the capacity. Beside a faulty or flooding slice it stays 10% of the load.

**Cost.** A lender with over 35% of a contended link loses traffic a little more often, when its readings are low.

## The second fix

A model that tested the running cluster then saw 91% with constant traffic (`core/large-constant-lender-idles-link`), and seeds 76, 2114 and 5191 still missed.
A reading has a bias of 4% that lasts for cycles. In that case it is 8%, so a lender of 70 Gbps idles 5.8 Gbps even without a margin.

**The conflict.** No node can tell that lender from one that sends 75.8 Gbps and is read exactly. Either the first breaks the brief's 95%, or the second carries less than
with static shares. We keep the brief's promise, but only where it is at risk.

**Fix.** Relays exchange what their margins, and readings that are 10% too high, would cost at the present prices. Above 5% of the network's throughput, the lenders give up
their margins. A lender whose error exceeds that by itself also discounts its readings. The margin stays beside a faulty slice and toward a flooded site.

One link of 100 Gbps, a borrower of 120 Gbps, 40 seeds:

| Lender, Gbps | Seeds under 95% of the link, before | After | The lender's mean; worst, before | After |
| --- | --- | --- | --- | --- |
| 30 | 4 | 0 | 100.0%; 99.5% | 99.9%; 98.7% |
| 50 | 7 | 2 | 99.9%; 97.8% | 98.5%; 93.5% |
| 70 | 10 | 2 | 99.7%; 96.7% | 97.2%; 91.0% |

The worst link rose from 89.5 to 94.4%. The last two columns are the cost. A bias has no bound, so some seeds will always miss.

| Attempt | Result |
| --- | --- |
| No margin, but no discount either | 5 of 40 misses at 70 Gbps, and the case's bias alone exceeds 5%. |
| Also average up to ten readings of a steady pair | 7 of 40. The bias dominates the noise. |
| Also a deadband of 0.2% instead of 0.8% | 5 of 40, and 6 with the average. |
| Count a shortfall from the share alone | Noise of 3% returned the lender to its static routing, and the link to 91%, for five minutes. The ceded margin now counts as share. The three rows above predate this. |
| Give up the margin toward a flooded site too | On `shared-link`, a flood took 2.7% of the other slice's traffic. Not kept. |
| The same, but only for a lender that discounts its readings | Beside a flood of 400 Gbps, in 12 seeds, the misses of 95% fell from 1 to 0. But a lender of 70 Gbps fell below the 98% of isolation in 9 seeds instead of 2, and to 89% at worst. Not kept. |

**Tests.** `test_an_overestimated_lender_idles_under_5_percent_of_a_full_link` and the four tests around it.
