# A freeze failed beside a site that was switched off

**Found by** a model that tested the running cluster, after an earlier fix had caused it.

**Symptom.** With the controller down, freeze exited with status 3 although it had taken effect.

**Cause.** It required every router of the slice, also a drained one.

**Fix.** A drained site that no live link reaches is not required.

**Test.** `test_freeze_needs_no_drained_site_that_is_switched_off`.
