# The fall of a fully served pair caused no replan

Found by a model that tested the running cluster.

**Symptom.** One router's interactive traffic fell from 80 to 5 Gbps on a full link. Another router of the slice stayed limited to 20 Gbps
until the next cycle, which carried 44% of central.

**Cause.** A loss that the plans had when they were new counted toward the gain only as far as that loss or the budget had changed. The fall changed neither.

**Fix.** The gain now includes what the lost traffic could gain on its installed paths from allowance that has become unused, for any reason.
Unused allowance on another arc that was full counts with 3%, like added budget, since a new path may use it.
Counting every fall in full would be simpler, but an overloaded slice would then plan for falls that release nothing.

**Cost.** One more prediction of the flows per read, in a slice with a lasting loss.

**Test.** `test_the_fall_of_a_fully_served_pair_releases_its_allowance`, and the case `core/fall-causes-no-replan`.
