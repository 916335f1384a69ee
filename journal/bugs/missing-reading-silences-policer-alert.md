# One missing reading silenced the policer alert for good

**Found by** a model that tested the running cluster.

**Symptom.** After a driver reported NaN as a drop rate for 2 s, `GeltrunSlicePolicerDrops` never fired for any router.

**Cause.** The NaN entered a running total, and from there the rule's sum.

**Fix.** The total omits missing readings.

**Tests.** `test_the_policer_counter_continues_after_a_missing_reading`, and `tests/cases/clients/missing-reading-silences-policer-alert`.
