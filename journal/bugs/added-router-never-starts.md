# An added router did not start on its own machine

**Found by.** A model that tested the running cluster.

**How it showed.** With a directory copied after `prepare`, it exited at every attempt, also after the commit.

**Cause.** Only a file that `commit` writes in the operator's directory told it its deployment.

**Fix.** It asks the mirrors which deployment they run, fetches it, and starts once a mirror of its own slice runs one that has its site.

**Cost.** A start before the commit exits with status 3 instead of 2, so the systemd unit retries.

**Test.** `tests/ops/operations/test_added_site.py`.
