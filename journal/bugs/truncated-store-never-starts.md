# A truncated store kept a node from starting

**Found by.** A model that tested the running cluster.

**How it showed.** With the last 512 bytes cut off, every start exited with "belongs to None".

**Cause.** Only the record had a checksum, so a damaged owner looked like another node's.

**Fix.** Opening runs SQLite's `quick_check`, the owner is stored twice, and a format above 255 counts as damage. Of 4,820 bit flips, truncations and zeroed ranges, seven still stop the start. They turn the format into a number from 3 to 130, which a later release could have written.

**Cost.** Each opening reads the whole file.

**Test.** `test_damaged_store_opens_and_takes_the_next_record` in `tests/storage/test_store.py`.
