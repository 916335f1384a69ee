# The guard rounded a safe plan into budget above the hard ceiling

**Found by** the [random sequences of commands](../command-sequences.md), seed 795.

**How it showed.** With two paths per policy and a slice on safe plans, a drain predicted no loss, and lost 1.8%, with interactive traffic.

**Cause.** The guard fitted the policies under the ceiling, but repeated the router's rounding with the whole allowance.

**Fix.** `fit_policies` takes the device's limits, and rounds as the router does. The guard's copy is gone.

**Test.** `test_guard_rounds_a_safe_plan_inside_the_hard_ceiling`.
