# A circuit command reversed an open migration

**Found by.** A model that tested the running cluster.

**How it showed.** Resizing one circuit back to its old capacity undid the whole committed migration, and exited with 0.

**Cause.** The command took any loaded deployment that had the change for the target of its own interrupted run.

**Fix.** It resumes only if the edit turns one loaded deployment's network, shares and planning model into the other's.

**Cost.** None.

**Test.** `tests/ops/operations/test_migration_commands.py`.
