# A stale price delayed a loan by a minute

Found by a model that traced a miss of `benchmarks.random_networks` (seed 76).

**Symptom.** One slice stopped overloading a link. It stayed 56% full for 70 s while another slice dropped traffic, and the cycle carried 90% of central.

**Cause.** The lender retained its fall against other slices' headroom, and that counted toward the price. The high price suppressed the
borrower's claims, so the lender saw none to yield to. Separately, the residual weighted each arc by its claims, so the rounds ended
while an arc with no claims still had a high price.

**Fix.** That reserve does not apply on a contended arc. The residual includes the idle capacity of such arcs.

**Cost.** A few more rounds after an overload ends.

**Tests.** `test_a_lender_that_has_stopped_flooding_lends_within_two_readings` and `test_prices_have_not_converged_while_an_expensive_arc_is_idle`.
