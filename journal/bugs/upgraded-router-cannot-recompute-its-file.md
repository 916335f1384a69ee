# An upgraded router could not recompute its damaged file

**Found by** a model that tested 0.6.0.

**How it showed.** On a deployment that 0.5.0 had provisioned, a router of 0.6.0 with a truncated file exited at every start.

**Cause.** The repair needed the original bytes, and each release can compute other safe plans.

**Fix.** Other nodes rely only on the safe allowance, which the controller's file has. The router fetches that file, and starts on a substitute with that allowance and the forecast's candidate paths. Keeping a second copy at each start was rejected: it misses damage from before the upgrade, and shares the disk.

**Cost.** The first such start needs a node with the controller's file. Until the original is copied back, predictions assume safe paths that the router does not have.

**Test.** `test_router_starts_on_a_substitute_if_another_version_has_computed_its_file` in `tests/node/test_start_failures.py`.
