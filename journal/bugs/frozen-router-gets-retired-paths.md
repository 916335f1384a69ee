# A frozen router got paths over retired circuits

**Found by.** A model that tested the running cluster.

**How it showed.** After a site's circuits were replaced, its router lost its store in a frozen slice, and admitted nothing until the freeze ended.

**Cause.** Interim routings used the candidates of the last provisioning, whatever had become of their links.

**Fix.** Every site that the router can reach, and that has no usable candidate, gets a path with the fewest hops, within the safe allowance if possible. The first version used the planner's path search. It was dropped because that loads numba on the event loop, which takes 2 to 15 s.

**Cost.** Two graph searches per interim routing.

**Test.** `test_pair_without_a_usable_candidate_gets_a_path` in `tests/controller/test_last_routings.py`.
