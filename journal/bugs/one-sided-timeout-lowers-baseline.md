# A router could lower the baseline by keeping a link down

**Found by** a model that read the changed checks.

**Symptom.** The loss on a link that one end had timed out was never charged. A failure that only one driver reported
was missing from the history.

**Cause.** The history had one kind of failure for what routers forward and for what a central solver could use, and
knew one-sided ones only from timeouts.

**Fix.** Such a link is down in past states and in the replay, but the baselines keep it. The sender into a real one-way
cut times out too, within 25 s, which confirms the failure. A driver's report needs no confirmation.

**Cost.** A real one-way cut that ends before the other end notices it counts as geltrun's loss.

**Test.** `test_only_a_timeout_at_both_ends_lowers_the_baseline` and
`test_a_failure_that_only_one_driver_reports_is_in_the_history`.
