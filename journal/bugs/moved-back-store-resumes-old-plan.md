# A store that was moved back resumed an old plan

**Found by.** A model that tested the running cluster.

**How it showed.** Every router's directory was set aside with `mv`, and the routers ran on copies. When all got the originals back, two admitted traffic by old plans.

**Cause.** Nothing inside those directories had changed, and the witnesses were moved back too.

**Fix.** A router that starts on an unverifiable store writes a random ID beside it and into its user's state directory. The cluster's directory was rejected as that location, because it usually holds the data directories and moves with them. `/dev/shm` does not survive a reboot. The directory's change time cannot tell a harmless `mv` from this one.

**Cost.** One small file outside the cluster's directory for each router that ever started on a lost or copied store. Without a writable state directory the router runs, and only its witnesses can detect this.

**Test.** `test_store_that_was_set_aside_and_moved_back_is_invalid` in `tests/storage/test_store.py`.
