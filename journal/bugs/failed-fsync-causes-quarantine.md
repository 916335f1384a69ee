# A failed `fsync` replaced the acknowledged plan

**Found by.** A model that tested the running cluster.

**How it showed.** A router refused a plan during one second of `EIO`, and was then restarted. It loaded the refused plan, and admitted nothing for a lease.

**Cause.** The failed commit stayed in the write-ahead log, and the error path touched the marker that it named.

**Fix.** After a failed commit, the store overwrites its first frame with a transaction that changes nothing. It also leaves both markers valid, in case that write is lost. Resuming the refused plan is then safe, because a controller keeps every sent plan reserved until a later write succeeds. Saving the previous record again was rejected: it would have given an unverified record a valid marker.

**Cost.** One more write after a failed one.

**Test.** `test_commit_that_reports_a_failure_but_is_recovered_has_a_valid_marker` in `tests/storage/test_store.py`. The overwriting needs a failing `fsync`, and was checked on processes only.
