# Means of cached counters undid a move of traffic

**Found by.** A model that tested 0.6.0.

**How it showed.** After `drain --router`, the sibling's limits fell to 79% of its traffic.

**Cause.** The estimator skipped one read after the move, but the reader's rates span up to 200 s. A router's step report was undone likewise.

**Fix.** The reader takes the estimator's steps, ignores the samples before each, and gives no rate until the later ones span its warm-up.

**Test.** `tests/protocols/gnmi/test_reader.py`: `test_cached_counters_do_not_undo_a_step_that_the_estimator_knows`.
