# The views showed a site's traffic to itself as lost

**Found by** a model that tested the running cluster.

**Symptom.** A healthy cluster had 140 Gbps offered and 40 delivered, and the page flagged its throughput.

**Cause.** Two figures omitted the diagonal, and the others counted it.

**Fix.** Snapshots omit it, live and past, so every view does. `show demand` has no traffic for such a pair.

**Test.** `test_the_views_omit_a_sites_traffic_to_itself`, and the case of this name.
