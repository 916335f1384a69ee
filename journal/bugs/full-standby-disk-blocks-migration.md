# A controller's full disk blocked every migration

**Found by.** A model that tested the running cluster.

**How it showed.** `circuit retire` exited with 3 because a standby could not store the files.

**Cause.** Only a controller that did not respond was skipped.

**Fix.** One that refuses or fails the transfer is skipped and named too.

**Cost.** None.

**Test.** `tests/ops/operations/test_migration_commands.py`.
