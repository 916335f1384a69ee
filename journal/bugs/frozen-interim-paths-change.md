# A frozen router's candidate paths changed when its controller restarted

**Found by.** A model that traced [an audit's unexplained reports](unexplained-audit-reports.md).

**How it showed.** A router of a frozen slice lost its store and got the deployment's candidate paths. At a migration's commit it got other paths again.

**Cause.** Many candidates have no safe allowance. A new controller takes such a plan for one of an unfinished rollout, and 0.4.0 replaced it with its own deployment's candidates.
Later versions kept the paths, but counted the plan as out of force, and so still replaced it if it crossed a drained site.

`verify` saw neither, because it exempted the first plan after each migration step, fallback and reboot. It also failed a revoked router that rightly got paths around a drained site.

**Fix.** Such a plan gets its allowance back, and keeps its paths. `verify` exempts only what the manual allows.

**Cost.** None.

**Test.** `test_interim_paths_of_a_frozen_slice_outlast_a_migration` in `tests/controller/test_last_routings.py`, and the last three tests of `tests/lab/verification/test_operations.py`.
