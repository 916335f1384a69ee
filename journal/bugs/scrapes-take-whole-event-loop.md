# Scrapes of `/metrics` could take a router's whole event loop

**Found by** a model that reviewed the limits per caller.

**Symptom.** 32 scrapers in a loop took 97% of a core from a router of `small`. With 30 on one of `backbone`, the operator's
`GetState` took 0.21 s instead of 4 ms, against a hold time of 0.6 s. No link went down.

**Cause.** The metrics port is outside the budgets of the node's own port.

**Fix.** All scrapes share one budget of a quarter of a core. A scrape whose connection closes stops waiting for it.

**Test.** `test_scrapes_wait_for_their_budget_and_an_abandoned_one_is_not_computed`.
