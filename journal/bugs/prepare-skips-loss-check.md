# `prepare` skipped its check after a `circuit add`

**Found.** A model that tested the running cluster provisioned a deployment without a site's circuits, added an unrelated circuit, and
migrated. The site was cut off, and the added circuit vanished.

**Cause.** Any target with fewer rows than the source counted as a return, and was not checked.

**Fix.** `prepare` is guarded whenever the target lowers a capacity, lacks a row or lowers the segment depth. A target that the cluster
never had, and that lacks a row, is refused. [A later fix](migration-escapes-loss-check.md) checks every migration.

**Cost.** Going back needs `--force` if it exceeds the limits of loss.

**Test.** `test_migration_that_predates_an_added_circuit_is_refused` in `tests/ops/operations/test_routine_changes.py`.
