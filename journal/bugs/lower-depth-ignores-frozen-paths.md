# A migration to a lower depth predicted a frozen plan with its long paths

**Found by.** A model that tested the running cluster.

**Symptom.** The migration predicted no loss, and 67% was lost.

**Cause.** The controller removes the paths above the new depth, and the guard kept them.

**Fix.** The guard calls the controller's own function.

**Test.** `test_lower_segment_depth_removes_the_long_paths_of_a_frozen_plan`, and the case `operations/lower-depth-ignores-frozen-paths`.
