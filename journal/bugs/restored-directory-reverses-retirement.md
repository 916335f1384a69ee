# A migration from a restored directory reversed a retirement

**Found.** A model that tested the running cluster provisioned a deployment, retired a circuit, and migrated from an old copy of the operator's
directory. The circuit returned.

**Cause.** `prepare` skipped its comparison if the directory lacked the deployment that the target was provisioned from.

**Fix.** It reads that deployment from a mirror. If none has it, it compares with the cluster's first deployment.

**Cost.** In that last case, a second change of one circuit needs `--force`, and a circuit that is back at its first capacity counts as unchanged.

**Test.** `test_restored_directory_refuses_a_deployment_that_predates_a_resize` in `tests/ops/operations/test_migration_guard.py`.
