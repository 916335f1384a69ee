# An upgraded router lacked a migration's share files

**Found by.** A model that tested the running cluster.

**How it showed.** After `circuit resize` during an upgrade from 0.3.0, the next upgraded router exited with status 2.

**Cause.** Release 0.3.0 requested only its own slice's share file, and a start fetched nothing.

**Fix.** A node now [fetches missing files at its start](damaged-deployment-file-never-repaired.md).

**Cost.** None.

**Test.** `test_damaged_file_does_not_prevent_a_start_and_is_requested` in `tests/router/test_selection.py`.
