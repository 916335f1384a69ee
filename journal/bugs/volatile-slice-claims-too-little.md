# A volatile slice claimed too little under overload

Found by a model that traced a miss of `benchmarks.random_networks` (seed 199, at 94% once the false suspensions were fixed).

**Symptom.** A slice with steady overload and bursts did not borrow idle capacity.

**Cause.** Its claims were scaled by the sustained fraction of its offered load, although the price had already dropped the bursts.

**Fix.** The claims are limited to that fraction of the offered load instead. It costs such a slice one more evaluation per round.

**Test.** `test_a_volatile_slice_claims_the_part_of_its_sustained_load_that_is_not_dropped`.
