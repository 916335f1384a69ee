# `verify` exempted two seconds of a driver's overload

**Found by** a model that tested the running cluster.

**Symptom.** A bundle at 150% for 1.7 s after a member's failure was "held".

**Cause.** The exempt second began at the first reading with less capacity, and readings were 1 s apart.

**Fix.** A router polls its driver every 50 ms, and logs a change of capacity at once. Dating the failure at the reading
before would cost no reads, but would fail repairs of 0.4 s again.

**Cost.** 20 calls of `read_state` per second, not one. The log does not grow.

**Test.** `test_a_drivers_failure_is_logged_at_once_and_then_densely`, and the case of this name.
