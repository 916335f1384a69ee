# A router erased an intact store

**Found by.** The random fault schedules.

**How it showed.** A router restarted with an acknowledged plan, and erased it because a neighbour had "witnessed a later write" (seed 9014098).

**Cause.** Sequences follow the clock. The router had written on a clock that was 1 s ahead, lost its disk, and written again within 2 s on one that was 1 s behind. A neighbour that was cut off meanwhile remembered the lost write, which had the higher sequence.

**Fix.** The record holds the highest sequence that a lost write can have. Below it, the router numbers its writes consecutively, and takes only the next 64 numbers for its own. A lost write among those 64, of up to 2,000 possible, still erases the store, which is the safe error. Ignoring the whole range would hide a restored image. Waiting 2 s before the first write would be exact, but adds that outage to every lost disk.

**Cost.** None.

**Test.** `test_lost_write_on_a_clock_that_was_ahead_is_told_from_a_later_write` in `tests/router/test_core.py`.
