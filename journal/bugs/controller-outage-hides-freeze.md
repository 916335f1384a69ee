# A controller's outage hid a freeze from a drain

**Found.** A model that tested the running cluster drained a link while a frozen slice's controller was down. It predicted no loss, and 77% was delivered.

**Cause.** The guard took the outage and the freeze for one fault. It predicted safe plans and new plans, but never the frozen ones.

**Fix.** It repeats its checks with the frozen plans that are still in force.

**Cost.** Twice as many predictions in that state.

**Test.** `test_drain_is_checked_for_the_return_of_a_frozen_slices_controller`, and the case `operations/controller-outage-hides-freeze`.
