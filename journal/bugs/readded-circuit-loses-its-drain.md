# A circuit that was added again lost its drain

**Found.** A model that tested the running cluster added and drained a circuit, went back, added another one, and then the first again. It
carried traffic.

**Cause.** A drain is stored by row, and was ended when another circuit took that row.

**Fix.** The drain is suspended instead: an unset record at an unused index keeps the checksum of its name. The migration that adds that
name sets the drain at its new row, in the same write. Sites are treated alike.

A drain from version 0.4.0 has no checksum, and at first still ended. It now gets that of the circuit which had its row in a deployment of the
operator's directory. If several had, it gets that of one which is added again, because 0.4.0 applied the drain to each of them.

**Cost.** A drain of 0.4.0 still ends if the operator's directory has lost the deployment with its circuit, since nothing else names it.

**Test.** `test_drain_follows_a_removed_circuit_to_its_next_row` in `tests/ops/operations/test_drain.py`, and
`test_drain_of_release_4_stays_with_a_circuit_that_is_added_again` in `test_migration_guard.py`.
