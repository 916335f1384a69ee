# `verify --reference` failed runs of processes that had no bug

**Found by** a model that tested the running cluster.

**Symptom.** Isolation was "violated", although two fault-free runs differed from cycle 0 on too.

**Cause.** Every difference counted as the fault's effect, but dynamic shares follow the timing of messages.

**Fix.** Between processes, a difference is a violation only with static shares, in runs that were identical until the
first fault. Otherwise the check of leases applies, and the detail says why. Simulations are compared as before.

**Test.** `test_processes_are_compared_only_with_a_reference_that_they_can_repeat`.
