# The checker of schedules skipped its check of resumption

**Found by** `test_a_router_that_waits_for_every_neighbour_violates_resumption`, whose planted bug was no longer detected. No release had it.

**Cause.** The liveness checker runs only when a node has logged an event, and remembers each admitting router's stored record. Since efe66c22 a witness's save logs nothing, so the remembered record was outdated at the next restart, and the check did not apply.

**Fix.** It also runs when a stored record has changed.

**Test.** That one.
