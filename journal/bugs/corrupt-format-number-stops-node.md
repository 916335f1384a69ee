# A store's corrupt format number stopped its node

**Found by** a model that read the code.

**Symptom.** A flipped bit made the store look like a later release's, which is refused. Format 1 in place of
2 made every write fail.

**Cause.** No checksum covers SQLite's `user_version`.

**Fix.** A format above 2 counts only if `application_id` repeats it, and format 1 only without the column of
format 2. Any other store is set aside as corrupt, and the node catches up. The first fix still refused a bare 3,
as the next release might write it. No release has, so the next one must repeat its number too.

**Test.** `test_store_with_a_damaged_format_number_counts_as_lost`.
