# A removed circuit kept the drain of a group that was undrained

**Found by.** A model that tested the fixes of the operator's tools.

**How it showed.** A migration added a circuit to a drained group, and was undone. After `undrain --group` and the same migration, the circuit was drained, and no step said so.

**Cause.** A hold's key is a checksum of the circuit's name, which no loaded topology had at the undrain.

**Fix.** The migration that adds the circuit again clears the holds that precede their group's undrain, and ends the drain if none remains.

**Still open.** For the same reason, `undrain` cannot name a removed circuit or router. Its own drain returns with it, and can then be ended.

**Test.** `test_undrain_of_a_group_ends_its_drain_of_a_circuit_that_is_removed`, and the case `tools/undrain-group-misses-removed-circuit`.
