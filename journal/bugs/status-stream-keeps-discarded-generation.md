# A status stream kept a generation that its router had discarded

**Found by** a model that read the code of 0.6.0.

**Symptom.** A poll showed no generation, while every later pushed status still had it, and the controller adopted it.

**Cause.** The stream carries only new advertisements, and its client only added them.

**Fix.** The router sends a generation with ID 0 for one that it has discarded. A controller of 0.6.0 already reads
that as no generation, so this needs no new field.

**Test.** `test_status_stream_drops_a_generation_that_the_router_has_discarded`.
