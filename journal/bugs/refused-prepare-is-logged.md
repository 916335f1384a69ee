# A refused `migrate` was logged

**Found by** a model that tested 0.6.0.

**How it showed.** `events` listed a `prepare` that one router had refused.

**Cause.** The ballot's writes, which precede several refusals, carried the command's origin.

**Fix.** They no longer do, which also holds for routers of 0.6.0. A repeated step, which changes nothing, writes the last step again to be logged. A command that is refused after it has applied a step stays logged, since it explains that step.

**Test.** `test_refused_commit_is_not_logged_and_a_repeated_step_is` in `tests/ops/operations/test_migration_commands.py`.
