# A long second detour was never claimed

Found by a model that traced a miss of `benchmarks.random_networks` (seed 1042).

**Symptom.** A pair dropped 130 Gbps for good beside an idle route, and every cycle carried 78 to 84% of central.

**Cause.** The drop price was a margin above each bundle's cheapest detour. That detour was full too, and the next one cost more than dropping.

**Fix.** The three cheapest detours with different last hops count, in both directions.

**Cost.** Prices take more rounds to reach a higher drop price. It is 46 instead of 30 on `demo`, and unchanged on `backbone` and `longhaul`.
It is still at most 120, so a costlier route stays unclaimed.

**Test.** `test_a_slice_borrows_a_second_detour_that_is_much_longer_than_the_first`.
