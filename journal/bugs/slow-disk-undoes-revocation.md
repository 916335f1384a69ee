# A slow disk undid a revocation at the start of every cycle

**Found by** a model that tested the processes.

**How it showed.** One router was down, and another's `fsync` took 1 s. In each cycle the slice fell from 91 to 63 Gbps for 4 to 7 s.

**Cause.** Each cycle repeats the revocation, for which a member writes twice. The campaign ended after 2 s, and marked the slow member as unresponsive. The next plans then reserved the failed router's safe allowance.

**Fix.** A revoking campaign also waits for four of a missing member's last write durations, up to 10 s. With only that, the case still carried 96.1% in the cycle in which the disk became slow. So a repetition of the same revocation waits those 10 s for any member.

**Cost.** If a member falls silent while its links stay up, the plans of one such campaign come up to 10 s later. Writes of over about 3 s still exceed the limit. This was not measured on a large cluster.

**Test.** `test_a_slow_disk_undoes_no_revocation`, and the case `sites/slow-disk-undoes-revocation`.

**Still open,** as a model found that tested these fixes. A new leader has timed no write and repeats nothing, so it ends its first campaign after 2 s: one router fell from 55 to 30 Gbps for 12.5 s.
`test_a_takeover_beside_a_slow_disk_undoes_no_revocation` is an expected failure. After the restart of a router that cannot write, the slice likewise fell from 90 to 70 Gbps for 24 s, because no job followed the new revocation. That has no test, and no fix was tried.
