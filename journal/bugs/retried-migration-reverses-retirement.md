# A second attempt at a migration reversed a retirement

**Found.** A model that tested the running cluster committed a deployment on one slice, went back, retired a circuit, and migrated again. The
circuit carried 40 Gbps. So it did after a migration to a deployment that was provisioned without `--from`.

**Cause.** Any deployment that a slice had ever committed counted as going back. One without a base was compared only by its rows.

**Fix.** Going back is what the guide calls so: the target is the first deployment, `migration/ID`, or the other side of the open migration. A
target without a base is compared with the first deployment.

Recording each deployment's ancestors was rejected, since a restored directory and one of 0.4.0 would lack them.

**Cost.** Going back over a circuit change by a provisioned directory is refused, with the path to use. A target without a base needs `--force` to
change a circuit a second time.

**Test.** `test_second_attempt_that_predates_a_resize_is_refused` in `tests/ops/operations/test_migration_guard.py`.
