# A cancelled deployment counted as going back

**Found.** A model that tested upgrades and restores noted it by reading, and a test on processes confirmed it.

**Cause.** Any deployment in the cluster directory counted as one that had run, so it could remove a later circuit without `--force`.

**Fix.** A migration's target has a marker, `migration/ID.unused`, until a slice commits it.

**Cost.** A deployment that version 0.4.0 prepared has no marker.

**Test.** `test_cancelled_deployment_does_not_count_as_going_back` in `tests/ops/operations/test_migration_guard.py`.
