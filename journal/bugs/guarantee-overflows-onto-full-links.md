# A guaranteed pair overflowed onto a route with two full links

**Found by** `benchmarks.random_networks`: seed 4108 carried 94.3% of central.

**Cause.** A slice's `default` traffic filled two routes with one full arc each, and sent 80 Gbps over routes with two. The [waiver of its guarantee](long-pair-blocks-other-slices.md)
counted only the full arcs of its best route, and only those whose own price drops `default` traffic.

**Fix.** On a small network, relays also take the mean count over the pair's static routes. For `default` traffic an arc counts as 1 once its price excludes `bulk`, and as a half
while it drops `bulk`. A pair that can avoid all arcs of the first kind is unaffected. The seed carries 95.3%.

**Failed attempt.** Weighting each arc by its price gave 94.2%.

**Cost.** Such a pair can carry less than with static shares. [The sweep](../random-networks.md#after-the-last-three-misses) has the other effects.

**Test.** Seed 4108 of `test_every_cycle_of_a_random_network_keeps_the_throughput_promise`.
