# Going back took an unreachable router as stopped

**Found.** A model that tested the running cluster went back from a deployment with an added site, whose router ran but did not answer the
operator. `commit` exited with 0.

**Cause.** Only the router's own response counted.

**Fix.** `commit` also waits until no neighbour accepts its traffic, and fails otherwise.

**Cost.** Up to the detection time of a stopped neighbour.

**Test.** `test_going_back_needs_the_links_of_an_unresponsive_added_router_down` in `tests/ops/operations/test_migration_commands.py`.
