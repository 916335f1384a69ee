# A commit took away a slice's only controller

**Found by** a model that tested 0.6.0.

**How it showed.** With that controller's disk full, `circuit resize` predicted no loss and exited with 0. Delivery fell to 55%.

**Cause.** A controller that could not store the files counted as down for the commit, and as working for the prediction.

**Fix.** An unforced commit is refused unless one responding controller of each such slice has the files. `circuit` checks that before its first step. A standby's full disk still blocks nothing.

**Test.** `test_commit_is_refused_if_no_controller_of_a_slice_can_store_the_deployment` in `tests/ops/operations/test_migration_commands.py`.
