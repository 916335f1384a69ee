# A migration reversed later changes of circuits

**Found.** A model that tested the running cluster provisioned a deployment with a new circuit, added and drained another between the same
sites, and migrated. The added circuit vanished, and its drain passed to the new one. It also noted by reading that a `circuit resize` or
`retire` is reversed likewise.

**Cause.** Both circuits had the same row, and only missing rows were checked. A deployment did not say what it was provisioned from.

**Fix.** Two different IDs in one row make deployments incompatible. `provision --from` records its base in the manifest, and `prepare`
refuses a target that differs in a circuit which has changed since that base.

**Cost.** A deployment from version 0.4.0 has no base, and gets only the checks of rows and IDs.

**Test.** `test_row_cannot_pass_to_another_circuit_between_the_same_sites` in `tests/ops/operations/test_migration.py`, and
`test_deployment_that_predates_a_resize_is_refused` in `test_migration_guard.py`.

The case `operations/migration-reverses-circuit-retirement` shows the reversed `resize` and `retire`.
