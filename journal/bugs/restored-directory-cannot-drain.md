# An operator's directory from before a migration could not drain

**Found.** A model that tested upgrades and restores noted it by reading, and a test on processes confirmed it.

**Cause.** Commands read the deployment in force only from that directory.

**Fix.** A command copies a missing deployment, and the addresses of its added sites, from the first mirror that has it.

**Cost.** The operator's certificate may now read those files. Mirrors of 0.4.0 refuse that.

**Test.** `test_directory_from_before_a_migration_can_drain` in `tests/ops/operations/test_migration_guard.py`.
