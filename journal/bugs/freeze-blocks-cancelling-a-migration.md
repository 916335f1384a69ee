# Any freeze blocked the return from a migration

**Found by.** A model that tested the running cluster.

**How it showed.** The commit of the old deployment was refused for a frozen slice that had never left it.

**Cause.** The check ignored which slices the step commits, and what they run.

**Fix.** It applies only to a frozen slice that this step moves off the larger deployment.

**Cost.** None.

**Test.** `tests/ops/operations/test_added_site.py`.
