# One failed read discarded an intact store

**Found by** a model that tested the running cluster.

**Symptom.** After one `EIO` at its start, a router renamed its store as corrupt and lost its acknowledged
plan.

**Cause.** SQLite reports that error as corruption.

**Fix.** A store is corrupt only if three attempts find it so, and plain reads of its files succeed between
them. If those fail, the node exits with 3 and keeps the files.

**Cost.** A node whose store is unreadable for good starts only after the file is moved away.

**Test.** `test_one_failed_read_does_not_discard_the_store`, and `test_store_is_kept_while_its_reads_fail`.
