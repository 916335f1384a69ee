# A surviving node with a moved data directory kept running

**Found.** A model that tested the running cluster killed `start`, and changed a router's `data_directory`. The next `start` neither adopted nor
stopped it.

**Cause.** A node is adopted by the lock in its data directory, but was [stopped as outdated](moved-orphan-keeps-running.md) only by its address.

**Fix.** `processes.json` also lists the data directory, and `start` compares both. Resolving the lock's path instead would access a disk that may have failed.

**Cost.** One more field in that file.

**Test.** `test_orphan_at_an_outdated_address_is_stopped[directory]` in `tests/lab/supervisor/test_node_isolation.py`.
