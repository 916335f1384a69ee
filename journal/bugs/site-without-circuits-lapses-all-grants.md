# A site without circuits made all grants lapse

Found by a model that tested the running cluster.

**Symptom.** A running router's only link had a capacity of 0. The other sites admitted about 45% of their traffic.

**Cause.** Since [each part of a topology counts only its own routers](disconnected-halves-never-lend.md), both parts marked each other as isolated.
A link without capacity still floods, so each router read its mark and reset. That removed the mark, and the other part set it again.

**Fix.** A router marks only sites that the topology connects to it. The others hold no grants of its part anyway.

**Test.** `test_a_site_whose_only_link_has_no_capacity_causes_no_reset`, and the case `clients/site-without-circuits-lapses-all-grants`.
