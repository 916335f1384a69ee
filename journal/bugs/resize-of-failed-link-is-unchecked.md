# The resize of a failed link was not checked for its heal

**Found.** A model that tested the running cluster noted it by reading.

**Cause.** Any failed link that a command reduced was taken to stay down, so a smaller capacity seemed to lose nothing.

**Fix.** Only a link that the command removes stays down.

**Cost.** Such a resize can need `--force`.

**Test.** `test_resize_of_a_failed_link_is_checked_for_its_heal` in `tests/ops/operations/test_guard.py`.
