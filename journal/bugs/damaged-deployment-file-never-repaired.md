# A node with a damaged deployment file exited at every start

**Found by.** A model that tested the running cluster.

**How it showed.** With one file of `migration/ID/` missing or truncated, a router exited with status 2.

**Cause.** It read its cached selection before the task that fetches files existed. Transfers checked only that a file exists.

**Fix.** A node that cannot load its cached selection starts on the first deployment, and catches up as a restored one does. An added router fetches before it starts. Transfers compare checksums. The first deployment's own files are not fetched at a start.

**Cost.** Each step hashes a node's files.

**Test.** `test_damaged_file_does_not_prevent_a_start_and_is_requested` in `tests/router/test_selection.py`, and `tests/ops/operations/test_added_site.py`.
