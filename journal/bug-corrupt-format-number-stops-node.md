# A store's corrupt format number stopped its node

**Found by** a model that read the code.

**Symptom.** A flipped bit made the store look like a later release's, which is refused. Format 1 in place of
2 made every write fail.

**Cause.** No checksum covers SQLite's `user_version`.

**Fix.** A format above 3 counts only if `application_id` repeats it, and format 1 only without the column of
format 2. Any other store is set aside as corrupt, and the node catches up. **Open:** damage that gives
exactly 3 is still refused. Such a file equals one that the next release may write, and setting those aside
would lose the drains of a cluster that was downgraded by mistake.

**Test.** `test_store_with_a_damaged_format_number_counts_as_lost`, whose case of 3 is an expected failure.
