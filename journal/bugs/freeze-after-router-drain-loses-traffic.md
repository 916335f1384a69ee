# A freeze behind a router's drain lost 38% of the traffic

Found by a model that tested 0.6.0.

**Symptom.** `freeze` exited with 0 without a prediction, and kept the sibling on the allowance for half of the site's traffic.

**Cause.** `freeze` ran the guard only beside a drained link or a commit.

**Fix.** Every unforced `freeze` runs it. See [the check of every freeze](../checking-every-freeze.md).

**Cost.** A freeze takes as long as the prediction of a drain.

**Test.** `test_freeze_is_checked_without_any_drained_link`, `test_freeze_is_refused_until_the_sibling_of_a_drained_router_has_its_plan`, and the case `operations/freeze-after-router-drain-loses-traffic`.
