# A corrupt store refused every write

**Found by.** A model that tested the running cluster.

**How it showed.** After one flipped bit in the header, a router refused every plan, also after restarts.

**Cause.** Only damage that broke the reading of the record was detected.

**Fix.** Opening checks the header's write version and runs `quick_check`. A write that meets corruption closes the file, so that the next one checks and replaces it.

**Cost.** Each opening reads the whole file.

**Test.** `test_damaged_store_opens_and_takes_the_next_record` in `tests/storage/test_store.py`.
