# A restarted router was exempt for as long as its links stayed down

**Found by** a model that read the changed checks.

**Symptom.** A router that never got its links back after a restart or a pause would have passed the throughput check.

**Cause.** The outage was extended until a neighbour had a link to it.

**Fix.** It is extended by at most 3 s: a neighbour's reconnection backoff, the router's wait for responses, and one
exchange.

**Test.** `test_a_restarted_router_must_get_its_links_back`.
