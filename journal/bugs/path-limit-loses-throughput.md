# The limit of 16 paths lost throughput

Found by a model that tested the running cluster.

- **Symptom:** A pair that needed 24 parallel routes carried 69% of central.
- **Cause:** The planner discarded the paths beyond the sixteenth, with their flow.
- **Conflict:** 16 segment lists of adjacency SIDs use at most 16 disjoint routes, so no plan within that limit carries 95%. The brief's 95% wins.
- **Fix:** A policy keeps further paths if they carry over 1% of the slice's flow, up to 64 paths and 384 segments, which fit
  one BGP UPDATE. Routers accept 64. Routers of 0.4.0 check no count, so the upgrade needs no step.
- **Still open:** A pair that needs more paths than that loses their flow. A solve adds at most 16 paths to a pair, and a later
  one 8, so a pair of 48 routes carried 55%, 89% and then 100% in its first three plans.
- **Test:** `test_a_pair_uses_more_than_16_paths_if_its_traffic_needs_them` in `tests/te/test_priorities.py`, with an expected failure for 80 routes.
