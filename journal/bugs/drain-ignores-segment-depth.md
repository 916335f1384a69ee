# A drain left a pair only a path above the segment depth

**Found.** A model that tested the running cluster drained a link of a ring of 6 sites with a depth of 4. A small pair lost all of its
traffic.

**Cause.** The check of connectivity accepted a path of any length.

**Fix.** It compares the hop count with each deployment's depth.

**Cost.** None.

**Test.** `test_path_above_the_segment_depth_connects_no_pair` in `tests/ops/operations/test_guard.py`.
