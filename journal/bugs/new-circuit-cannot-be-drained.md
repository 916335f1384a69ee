# An added circuit could not be drained before the last commit

**Found.** A model that tested the running cluster committed some slices. `drain` then did not know the circuit, or timed out.

**Cause.** It resolved names in the majority's deployment, and waited for plans that cannot name the row.

**Fix.** Names resolve in every loaded deployment. A router whose plan is of a deployment without the row already avoids it.

**Cost.** None.

**Test.** `test_drain_of_an_added_circuit_waits_only_for_plans_that_can_use_it` in `tests/ops/operations/test_drain.py`.
