# An emulated flow expired although its headend had extended the lease

**Found by** a model that read the change which made headends renew in common rounds. No release has the bug.

**How it showed.** In a ring of eight forwarders, leases were extended 0.5 to 1 s before their end. In 3 of 8 phases of the clock, an arc then carried less than its
traffic for 6 s. Release 0.6.0 lost nothing. On real processes that needs a late grant or plan, as under overload; we did not repeat it there.

**Cause.** The headend waited up to 2 s for the next round before it recorded the new lease, so it could not answer the requests of the routers downstream either.

**Fix.** If the next round lies within the margin in which other routers request renewals, the headend renews at once.

**Test.** `test_a_lease_that_is_extended_just_before_its_end_waits_for_no_round` in `tests/router/test_renewals.py`.
