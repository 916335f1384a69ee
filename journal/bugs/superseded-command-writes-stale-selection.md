# A superseded command wrote an old selection

**Found by.** A model that tested the running cluster.

**How it showed.** A suspended `commit` failed after a later `finish`, and an added router could not start from a copy of the operator's directory.

**Cause.** The command cached its own last step when it ended.

**Fix.** It reads the routers' records again, and caches the latest.

**Cost.** One more read per step.

**Test.** `tests/ops/operations/test_migration_commands.py`.
