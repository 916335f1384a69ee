# A slice lent its share for a detour that it may not use

Found by a model that tested the running cluster.

**Symptom.** With a segment depth of 3, a slice admitted 25 to 33 of its forecast 60 Gbps while another borrowed its share.

**Cause.** The claim model summed walks of any length. The slice claimed a detour of 4 hops and lent its only usable route. Its check for a shortfall used the same model.

**Fix.** The series stops at the segment depth. Truncating both series is not enough, since their product still has longer walks. So the load comes from one backward pass over the stored terms. That keeps one matrix of sites by sources per hop. A simulation of `peak` took 57 s of CPU time instead of 56.

**Test.** `test_a_slice_lends_nothing_for_a_detour_above_the_segment_depth` in `tests/router/shares/test_lending.py`.
