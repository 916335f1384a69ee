# A link of high latency was never lent

Found by a model that tested the running cluster.

**Symptom.** After a cut of a metro ring, its long backup link stayed half idle: 87.7% of central.

**Cause.** The link's cost was 253, and a slice drops a claim at an added cost of 30 to 120.

**Fix.** Above 3 times the mean latency, an arc's cost grows with the logarithm, and the drop price exceeds the cost of every arc. A detour of several such links in series can still exceed the maximum drop price.

**Test.** `test_slices_lend_a_link_with_many_times_the_mean_latency` in `tests/router/shares/test_lending.py`.
