# A repeated drain that failed let a returning router use the link

**Found.** A model that tested the running cluster drained a link beside a switched-off site, and named it again in a drain that timed out.
The returning router sent 80 Gbps over it.

**Cause.** The second command's record superseded the [mark of the complete drain](bug-returning-site-uses-drained-link.md). Likewise, the mark
had no effect if an overlapping command had written a later record.

**Fix.** A drain reads the marks just before its write, and keeps them. A complete drain marks the latest record that drains its link or site.

**Cost.** One more read per drain. Of two overlapping commands, one can still lose the other's mark if that is written within the one round
trip between this read and the write, and it then fails. A mark under a key of its own would close that, but routers of 0.4.0 would not store it.

**Test.** `test_overlapping_drain_that_never_completes_leaves_a_drain_enforced` in `tests/ops/operations/test_drain.py`.
