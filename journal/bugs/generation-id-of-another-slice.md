# A generation could have the ID of another slice's election

**Found by** a model that tested 0.6.0.

**Symptom.** Routers flooded and echoed such a generation. An echo has only the ID, so a faulty controller could forge
the echoes on which another slice's revocation relies.

**Cause.** Only controllers followed the rule that an ID's round is congruent to its slice.

**Fix.** The announcing router checks it. A database does not, since it may hold a generation that 0.5.0 has stored.

**Cost.** An upgraded router refuses the generations of a controller of 0.5.0.

**Test.** `test_generation_with_a_value_of_another_slice_is_not_flooded`; the case of this name.
