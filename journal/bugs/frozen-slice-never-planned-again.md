# A frozen slice stayed on its safe plans

**Found by.** A model that tested the running cluster.

**How it showed.** Its controller was down for over a lease, during a change of circuits, and sent no plan after it returned.

**Cause.** A router reported nothing for a plan of an unloaded deployment, and the controller built no routing for a router on its safe plan.

**Fix.** The router reports the plan's paths with an allowance of 0. The controller checks them against its deployment, and derives the allowance from the rate limits. A router that lost its store gets an interim routing, also once it is on its safe plan.

**Cost.** None.

**Test.** `test_frozen_paths_outlast_the_deployment_of_their_plan` in `tests/controller/test_last_routings.py`.
