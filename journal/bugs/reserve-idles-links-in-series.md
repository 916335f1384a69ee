# A reserve for bursts idled links that another slice needed

**Found by** `benchmarks.random_networks`: seed 9021 carried 91.5% of central.

**Cause.** A slice lent its reserve only on an arc whose own price neared the drop price. Two full arcs in series had prices of 74 and 25, and
the drop price was 82. So the other slice dropped 15 Gbps beside 55 idle ones. The reserve also outlasted each burst, because the load had risen on one route and fallen on another.

**Fix.** Once a small network loses over 3%, a reserve is also lent on two consecutive arcs whose prices near the drop price only together, until that reserve ends.
The seed carries 98.5%. Longer series, and full arcs that are not consecutive, are not covered.

**A regression.** At first every contended arc counted. A model that tested the running cluster found that an unrelated overload then cost a slice a fifth of its traffic
(`test_an_unrelated_overload_does_not_lend_a_reserve`).

**Failed attempt.** Lending only while the loss lasts gave 94.2%: the loan ended the loss, and the reserve returned.

**Cost.** A burst loses its first 2 s on those arcs too. `demo-on-off` carries 99.63% of the optimum, against 99.64%.

**Test.** Seed 9021 of `test_every_cycle_of_a_random_network_keeps_the_throughput_promise`.
