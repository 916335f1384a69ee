# The central baseline used paths that no router can encode

Found by `benchmarks.random_networks`: seed 80 carried 85% of central, and `verify` said "violated".

**Cause.** The baseline had any path. HiGHS on all simple paths carries 470 Gbps there, but 400 within the segment depth, and the slices carried 399.7.
The depth is a limit of the routers, so it binds a central solver too.

**Fix.** The baseline has all paths within the highest depth of the run's deployments. The optimum still has any path, so the report shows what the depth costs.

**Test.** `test_the_central_baseline_has_only_paths_that_routers_can_encode`.
