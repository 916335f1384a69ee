# A disk that failed each fsync stopped a router's start

**Found by** a model that read the code.

**Symptom.** With a write-ahead log present, the router exited instead of resuming its acknowledged plan.

**Cause.** Loading synced that log first, in case a killed process had left a commit without its fsync.

**Fix.** The count file shows that the last commit's fsync had returned, so only a later commit needs the
sync. If that fails, the router still exits and is retried, because it would report a plan that may not be
durable.

**Test.** `test_confirmed_record_loads_while_fsync_fails`.
