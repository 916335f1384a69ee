# A slice with far too much interactive traffic counted as faulty

Found by a model that traced a miss of `benchmarks.random_networks` (seed 8205).

**Symptom.** A site offered 774 Gbps of `interactive` traffic to three links of 100 Gbps. The prices never converged, and a cycle carried 90.6% of central.

**Cause.** Relays ignore a slice that claims twice a link's capacity at a price at which `default` traffic is dropped. But `interactive` claims fall five times more slowly with
the price. The slice was ignored, the prices fell, and it was ignored again.

**Fix.** Its `interactive` claims have their own limit, which allows for 100 times a link's capacity. The cycle carries 98.9%.

**Cost.** A faulty slice with such claims is ignored from a price of 122 instead of 75, so some rounds later.

**Test.** Seed 8205 in `tests/test_random_networks.py`.
