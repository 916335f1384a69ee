# `commit` took an expired lease as a new plan

**Found.** A model that reviewed [the earlier fix](commit-succeeds-without-plans.md) noted that a `--timeout` above a lease defeats it.

**Cause.** The command waited until no plan of the old deployment was in force. That also holds once the routers fall back to their safe
plans.

**Fix.** A router reports whether any plan is in force, and the command waits for that too.

**Cost.** None. A router of 0.4.0 does not report it.

**Test.** `test_commit_fails_until_the_last_slice_has_new_plans` in `tests/ops/operations/test_migration_commands.py`.
