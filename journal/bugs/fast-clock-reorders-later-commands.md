# One fast clock reordered later commands

**Found.** A model that tested the running cluster ran one command with a clock 1 h ahead. A freeze in one region of a partition then
superseded a later unfreeze in the other.

**Cause.** Each version was the highest sequence of all keys plus 1, so it counted commands and ignored the clock.

**Fix.** A version is raised only above its own key's record. That alone leaves the bug for that key. So a raised version has the clock
in its nonce, and increments the sequence only if the nonce does not already order it.

**Cost.** None; the format is unchanged.

**Test.** `test_clocks_order_two_regions_after_a_command_from_a_fast_clock` in `tests/ops/operations/test_drain.py`.
