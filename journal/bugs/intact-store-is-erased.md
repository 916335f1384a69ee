# A router erased an intact store

**Found by.** The random fault schedules.

**How it showed.** A router restarted with an acknowledged plan, and erased it because a neighbour had "witnessed a later write" (seed 9014098).

**Cause.** Sequences follow the clock. The router had written on a clock that was 1 s ahead, lost its disk, and written again within 2 s on one that was 1 s behind. A neighbour that was cut off meanwhile remembered the lost write, which had the higher sequence.

**Fix.** The record holds the highest sequence that a lost write can have. The last 16 bits of a sequence are a tag, which the router draws anew when its store may have lost a write. Below that bound, only a sequence with its own tag shows a rollback. Two tags are equal once in 65,536 times.

A first fix numbered the writes below the bound consecutively, and took the next 64 numbers for its own. A lost write among those still erased the store. Ignoring the whole range would hide a restored image. Waiting 2 s before the first write would be exact, but adds that outage to every lost disk.

**Cost.** Sequences are 2¹⁶ times larger, and the record says so in a new field. Neighbours of 0.4.0 only compare them.

**Test.** `test_lost_write_on_a_clock_that_was_ahead_is_told_from_a_later_write` and `test_lost_write_on_a_clock_that_was_slightly_ahead_erases_no_store` in `tests/router/test_core.py`.
