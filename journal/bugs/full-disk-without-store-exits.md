# A node exited if it could not open its store for writing

**Found by.** An [audit](../promise-audit.md), and a model that tested the running cluster.

**How it showed.** A node without a store exited on a full disk. On a full XFS or a read-only file system, so did a node with an intact store, and a running controller at a migration.

**Cause.** Opening created the database, its write-ahead log and the markers, and every error was fatal.

**Fix.** If that fails, the store loads its record through a read-only connection that creates no file. Each later write tries to open the file again.

**Cost.** None.

**Test.** `test_new_store_opens_while_no_file_can_be_written` and `test_record_is_loaded_while_the_file_cannot_be_opened_for_writing` in `tests/storage/test_store.py`.

The cases `plans/nodes-exit-on-full-xfs` and `plans/migration-ends-controller-with-failed-disk` show the nodes with intact stores.
