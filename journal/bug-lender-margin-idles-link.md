# A large lender's margin idled 7% of a link

Found by a model that traced a miss of `benchmarks.random_networks` (seed 76).

**Symptom.** A lender with one pair of 80 Gbps left 7 Gbps of a full link idle, even with exact readings.

**Cause.** It retained 8.5% above its reading, whatever part of the link that was.

**Fix.** On a contended arc the margin is at most 3% of the capacity. Beside a faulty or flooding slice it stays 10% of the load.

**Cost.** A lender with over 35% of a contended link loses traffic a little more often, when its readings are low.

**What remains.** A reading has a bias of 4% that lasts for cycles, and no node has a better one to report. Seed 76 still has a cycle at 94.9%.

**Test.** `test_the_margin_of_a_large_lender_takes_under_5_percent_of_a_full_link`.
