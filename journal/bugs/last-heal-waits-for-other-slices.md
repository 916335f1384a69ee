# The last heal waited for another slice's advertisements

**Found** by `test_a_cluster_of_one_slice_forwards_like_its_part_of_the_whole`, and bisected to e065b7a6. It was never released.

**Symptom.** After another slice's router had returned, a slice's plans came 42 ms later in a simulation of the whole network than in one of that slice alone.

**Cause.** That commit stopped deferring the heal of the last down link, and gave it the normal priority. It then waited for the backoff between merges, which the generations of the other slice's controller had raised.

**Fix.** That heal is merged at once. It needs a merged failure before it, so the backoff still limits the rate of merges.

**Test.** `test_the_heal_of_the_last_down_link_waits_for_no_batch_of_generations` in `tests/router/test_flooding.py`.
