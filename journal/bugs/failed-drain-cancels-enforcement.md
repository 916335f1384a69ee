# A repeated drain that failed let a returning router use the link

**Found.** A model that tested the running cluster drained a link beside a switched-off site, and named it again in a drain that timed out.
The returning router sent 80 Gbps over it.

**Cause.** The second command's record superseded the [mark of the complete drain](returning-site-uses-drained-link.md). Likewise, the mark
had no effect if an overlapping command had written a later record.

**Fix.** A drain reads the marks just before its write, and keeps them. A complete drain marks the latest record that drains its link or site.

**Cost.** One more read per drain.

**The remaining race.** Either write could still fall between the other command's read and its write. Now a router that has the mark adds it to a
repeated drain, and the marking command repeats its write if a reply has a later drain. A mark under a key of its own was rejected: routers of 0.4.0 would not store it.

**Test.** `test_overlapping_drain_that_never_completes_leaves_a_drain_enforced` in `tests/ops/operations/test_drain.py`. For the race,
`test_drain_that_is_written_just_before_the_mark_of_another_is_enforced` and `test_drain_that_completes_just_before_another_writes_stays_enforced`.
