# Going back ignored the limit on loss

**Found.** A model that tested the running cluster committed a deployment that restored a needed circuit, and went back before `finish`.
`prepare` predicted a loss of 26% and exited with 0.

**Cause.** An earlier fix exempted cancellations, so that going back works from any state. It also hid that the prediction took every slice
as committed.

**Fix.** The exemption is gone. The loss counts only for the routers that the change would still move, so cancelling a migration that no
slice relies on needs no `--force`.

**Cost.** Two promises conflict: going back works from any state, and no command loses over 1% without `--force`. Going back now needs
`--force` if it loses that much.

**Test.** `test_commit_and_going_back_are_limited_unless_prepare_was_forced` in `tests/ops/operations/test_migration_guard.py`, and
`test_going_back_counts_only_the_loss_of_routers_that_have_committed` in `test_guard.py`.
