# The check of a migration omitted the shares of a prepared slice

**Found.** The model that wrote [the check of migrations](migration-escapes-loss-check.md) noted it.

**Cause.** The guard predicted the old and the new deployment. Between them a slice has the smaller share of each arc. If its share moves from
one path to another, both deployments carry everything, and the prepared slice does not.

**Fix.** With static shares, `prepare` fits each router's plan to the smaller shares, as the router will. Dynamic shares lend the difference, so
only safe plans shrink there. A drain beside a prepared migration is predicted on those shares too. `commit` is not refused for a loss that it ends.

On six overloaded sites as processes, it predicted 3.86% and 2.05% for two targets, where 3.95% and 1.91% were lost.

**Cost.** Two more predictions in those cases. With static shares, a `prepare` at the peak can need `--force`: it
[cost `backbone` up to 2.3%](../migration.md). For a drain the prediction is optimistic, since controllers plan for the old shares.

**Test.** `test_prepare_is_checked_on_the_smaller_of_both_shares` and the test after it in `tests/ops/operations/test_guard.py`.
