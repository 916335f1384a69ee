# A fresh import ended a drain by renaming the circuit

**Found by** a model that tested the running cluster.

**Symptom.** After an unforced migration, a drained circuit carried 80 Gbps.

**Cause.** `import` gave it another ID: with a prefix, since a second provider used the number; as `1007.0` from pandas; or that of its other direction. The migration retired the drained row and added an equal one.

**Fix.** `import` reads `1007.0` as `1007` if every ID has that form. A tester showed that this alone renamed every circuit that 0.6.0 had deployed as `1007.0`, so `provision --from` keeps that spelling. `prepare` refuses to replace a drained circuit by one with the same ends and capacity. That is ambiguous, and the message names the three ways on. Refusing every replacement was rejected, since draining a circuit and replacing it by a larger one is routine.

**Test.** `test_drained_circuit_is_not_replaced_by_an_equal_one_without_the_drain`, `test_circuit_ids_that_pandas_wrote_as_floats_are_integers`; `operations/reimport-renames-drained-circuit`.
