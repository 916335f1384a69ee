# A healthy slice returned to its static routing for good

Found by a model that traced a miss of `benchmarks.random_networks` (seeds 34, 35, 54 and 160).

**Symptom.** Without a fault, a slice held its static routes for the whole run, which cost up to 4 points of central.

**Cause.** The check for a shortfall routed the traffic by the published prices. A suspended slice claims its static routes instead, so it
always looked short and renewed the suspension. The first shortfall was false too: it used the static fractions of the previous reading, and
one routing where another would have fitted.

**Fix.** The static routing is updated before the check, and a suspended slice checks its static load. A slice is short only if a few steps of
a private price iteration find no routing inside its shares.

**What failed at first.** Beside a relay that skips rounds, the lender then alternated between 80 and 38 Gbps. Its static reserve made the
shares fit, and rounds that seemed converged released the reserve. Neither counts now: a fit while the reserve is held, nor convergence just after a relay has skipped rounds.

**Cost.** Up to 60 more evaluations of the claims for a reading that looks short, and 6 on `backbone`.

**Tests.** `test_a_slice_that_was_short_follows_the_prices_again_after_five_minutes` and `test_a_slice_is_not_short_if_another_routing_fits_its_shares`.
