# A second operator's directory kept the old deployment

**Found by** a model that tested 0.6.0.

**How it showed.** After a command during another operator's migration, `provision --from` that directory started from the old deployment for good, and reversed a change of the segment depth.

**Cause.** The directory's selection was written only together with a download. `prepare` did not compare the depth.

**Fix.** Every command, and `migrate status`, updates it from the routers. `prepare` [compares every property](prepare-reverses-later-site-tags.md).

**Test.** `test_second_directory_follows_a_migration_whose_files_it_has` in `tests/ops/operations/test_migration_guard.py`.
