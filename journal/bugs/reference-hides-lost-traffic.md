# `verify --reference` held for processes whose other slices lost traffic

**Found by** a model that read the [previous fix](reference-fails-every-process-run.md).

**Symptom.** With dynamic shares, a router of another slice could drop any amount of traffic, and isolation "held".

**Cause.** Where timing changes the policies, the comparison was dropped, and only leases were checked.

**Fix.** Such runs are compared by each router's mean deliveries from the first fault on. If those match but the policies differ,
the verdict is `not_exercised`. So `verify` says "held" for no comparison that 0.4.0 failed.

**Options that lost.** Five runs of `demo` as processes, in cycles of 6 s:

- Comparing policies bit for bit, as 0.4.0 did, fails two runs without any fault.
- A tolerance of 2% per cycle: one router differed by 4.2% from one fault-free run and by 0.4% from another.
- No allowance for loss: at 1.6 times the load with a link failure, one router delivered 11.6% more in one cycle. Means differed by at most 1.7%.

**What remains.** A change that costs under 5% cannot be told from timing. Simulations are still compared bit for bit.

**Tests.** `test_processes_whose_policies_vary_must_deliver_what_the_reference_does`, and the expected failure
`test_a_small_change_of_another_slices_process_violates_isolation`.
