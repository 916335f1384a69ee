# A freeze during a commit cut off a site

**Found.** A model that tested the running cluster froze a slice while `migrate commit` waited for an earlier one. The migration replaced a
site's only circuit. Both commands exited with 0, and 77% was delivered.

**Cause.** The commit checked once, before waits of up to `--timeout`. And `freeze` checked nothing, although it withholds the plans on which a
drain or a commit has counted.

**Fix.** `commit` and `circuit` read the state again before each slice, and repeat the prediction if it has changed. `freeze` looks for proposals, and for
drains and commits for which its slice has no plans yet, before and after its write. It is refused, and withdrawn, only if they are within the limits
without it and above them with it. Waiting for those commands was rejected, since a killed one would block every freeze.

**Cost.** `freeze` takes one more round trip, and a prediction beside such a command. It has a `--force`. A refusal can leave a migration open.

**Test.** `tests/ops/operations/test_freeze_guard.py`, `test_check_is_repeated_before_the_commit_of_each_slice`, and the case
`operations/freeze-during-commit-cuts-off-site`.
