# `finish` did not wait for an added router

**Found by.** A model that tested the running cluster.

**How it showed.** It exited with 0 while the added router was down and not drained.

**Cause.** Every barrier covered only the sites of both deployments.

**Fix.** The barriers of `finish` cover every site of the target.

**Cost.** `finish` fails until the added router runs or its site is drained.

**Test.** `tests/ops/operations/test_added_site.py`.
