# A drain beside a prepared migration cut a site off

**Found.** A model that tested the running cluster prepared a deployment that retires one of a site's two circuits, drained the other
and committed. All three succeeded, and 66.7% of the traffic was delivered.

**Cause.** `drain` predicted with the active deployment only.

**Fix.** `ops/operations/guard.py` checks a drain in every loaded deployment. A second check at `commit` was rejected: a script that
passes `--force` only to `prepare`, as the guide says, would then fail halfway.

**Cost.** One more prediction during a migration. Until `finish`, a drain must also fit the old deployment, since the cluster can still
go back.

**Test.** `test_drain_is_checked_against_a_prepared_deployment` in `tests/ops/operations/test_guard.py`.
