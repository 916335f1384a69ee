# A frozen plan could not be renewed under a lower segment depth

**Found by.** A model that tested the running cluster.

**How it showed.** After such a migration, two routers refused every renewal and fell back beside a running controller.

**Cause.** The controller renewed a reported routing without checking it against its own deployment.

**Fix.** It drops the paths that the router would refuse. If a pair would lose all of them, the router gets an interim routing.

**Cost.** None.

**Test.** `test_frozen_plan_is_renewed_without_the_paths_that_exceed_a_new_segment_depth` in `tests/controller/test_last_routings.py`.
