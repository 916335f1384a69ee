# An idle router that gets no plans keeps a link idle

**Found by.** A model that tested the running cluster. **Fixed for a full disk, and open for other faults.**

**How it showed.** A router with a full disk offered 5 of its forecast 47 Gbps. Its slice carried 58% of what fits.

**Cause.** The router could save no plan. Its safe allowance is reserved from the moment that its lease ends before the others'.

**Fix.** Every earlier attempt tried to move the allowance of a router that cannot write. But a store replaces one record, so it needs no new space. It failed only because SQLite's log grows to 4 MB before it is reused.
The store now keeps room for twice its record, and at least 128 kB, in both files. After `SQLITE_FULL` it restarts the log and repeats the write. The case then carries 100%.
The same ends the lack of plans under a new leader beside a majority of full disks, since those routers now save its fence.

| Option | Outcome |
| --- | --- |
| A ballast file that is deleted when the disk is full | Not built. Whatever fills the disk takes the space at once, as the node's own event log would |
| `fallocate` for both files | Not built for the database. SQLite truncates it at each checkpoint, which frees the blocks beyond its end, and closing a second descriptor would drop its lock |
| **`fallocate` for the log, and free pages in the database** | 60 of 60 saves of 50 to 190 kB succeeded on ext4 and on tmpfs, which were filled again before each |
| A smaller allowance in memory, with the write marker deleted | Not built. A restart without a controller would then stop a router that today keeps its traffic |

**A hole in the first fix.** A clean close deletes the log, and with it the reserved space: 0 of 20 saves then succeeded. We assumed that a killed router keeps its log, but a model that tested the fix found that every start opens and closes the store once.
The log now gets a second name before a close, and the next opening clears its header and uses it again. 20 of 20 saves succeed. The same model then found that a router never closes its store at SIGTERM, so a finalizer now makes that name.

**Cost.** One `fsync` per opening. One `fallocate` per write, and one more transaction and checkpoint at the first write and whenever the record has doubled. No format has changed.

**Still open.**

- A store that is lost while the disk is full has no space either. A copy-on-write file system needs new blocks for each write. XFS may refuse the new marker file; this machine has no `mkfs.xfs`, so that is not tested.
- A read-only or stalled disk, and a router that its controller cannot reach, still cost 42% in this example. The controller can stop at any time. That router must then fall back when its lease ends, the others keep their later plans for three cycles, and no link may be overloaded.
  That is not inherent: the router could limit itself by a flooded record, which outlasts its restart. But the controller would have to rely on that record, and on a proof that it has reached every neighbour.

**Test.** The case of this name, and `tests/storage/test_reserved_space.py`. `test_an_idle_router_that_cannot_write_leaves_its_link_to_the_others` is an expected failure.
Four cases that filled a disk to fail a router's writes now also make its directory immutable, two unit tests save a record that exceeds the reserved space, and one that damages the end of the log starts with a new log.
