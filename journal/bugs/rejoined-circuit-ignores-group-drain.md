# A circuit that rejoined a drained group carried traffic

**Found by.** A model that tested the fixes of the operator's tools.

**How it showed.** A circuit left a drained group, was undrained, and joined the group again by a second migration. It kept its 80 Gbps.

**Cause.** A cleared hold keeps a commit from reversing an undrain since the prepare. It also counted if it preceded the prepare.

**Fix.** It counts only while the migration is open.

**Test.** `test_circuit_that_rejoins_a_drained_group_is_drained_again`, and the case `tools/rejoined-circuit-ignores-group-drain`.
