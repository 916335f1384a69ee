# A circuit that was added again lost its drain

**Found.** A model that tested the running cluster added and drained a circuit, went back, added another one, and then the first again. It
carried traffic.

**Cause.** A drain is stored by row, and was ended when another circuit took that row.

**Fix.** The drain is suspended instead: an unset record at an unused index keeps the checksum of its name. The migration that adds that
name sets the drain at its new row, in the same write. Sites are treated alike.

**Cost.** A drain from version 0.4.0 has no checksum, and still ends once its row is added again.

**Test.** `test_drain_follows_a_removed_circuit_to_its_next_row` in `tests/ops/operations/test_drain.py`.
