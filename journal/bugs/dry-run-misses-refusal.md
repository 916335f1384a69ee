# `--dry-run` missed a refusal

**Found.** A model that tested the running cluster terminated a `circuit retire`. A drain of the site's other circuit was then refused,
but its dry run succeeded.

**Cause.** Only the code after the dry run's return read other commands' proposals.

**Fix.** There is one check, and it always includes them.

**Cost.** None.

**Test.** `test_undrain_withdraws_the_proposal_of_a_killed_drain` in `tests/ops/operations/test_routine_changes.py`.
