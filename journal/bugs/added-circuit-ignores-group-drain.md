# A circuit that was added to a drained group carried traffic

**Found by** a model that tested 0.6.0.

**How it showed.** After `circuit add --srlg` into a drained group, the circuit carried 160 Gbps.

**Cause.** That of [an added router](added-router-reopens-drained-site.md).

**Fix.** A migration drains each link that joins a drained group.

**Test.** `test_circuit_that_is_added_to_a_drained_group_is_drained` in `tests/ops/operations/test_drain_names.py`.
