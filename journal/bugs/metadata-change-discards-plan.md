# `chown`, `chmod` or a hard link cost a router its plan

**Found by.** A model that tested the running cluster.

**How it showed.** After `cp -al`, `chown -R` or `chmod -R` on its data directory, a restarted router without a controller admitted nothing for a lease.

**Cause.** The [write marker](../durable-write-marker.md) was identified by its change time, which all of those calls update.

**Fix.** The marker is created anew for each record and identified by its birth time, from `statx`. A marker with a second link gets a size before it is unlinked, so that a hard-link backup does not keep it valid. Two options were rejected without being built. Witnesses cannot vouch for an invalid marker after `chown -R` on a stopped cluster, since none has run in between. An inode number is reused at once on ext4.

**Cost.** Each write creates a file and syncs its directory too. File systems without birth times behave as before. The format stays 2: a stored change time is still accepted, and the two times of a new file are equal.

**Test.** `test_marker_survives_a_change_of_metadata` in `tests/storage/test_store.py`.
