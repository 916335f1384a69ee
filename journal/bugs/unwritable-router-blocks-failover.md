# A router that could not write kept a failed router's allowance from the others

**Found by** a model that tested the processes.

**How it showed.** One router's `fsync` failed, and a router of another site was killed. Its sibling admitted 35 of 55 Gbps for as long as the disk failed. Without a controller it inherited the allowance.

**Cause.** Every connected router must join a revocation. A controller [preferred a majority without one](full-disk-loses-vote.md) to a fence in memory.

**Fix.** It also uses volatile fences while any router is disconnected. Their safety does not depend on why they are used.

**Cost.** The revocation waits for three refusals, about 6 s. If the unwritable router then restarts, it is `empty` until it [resumes its plan](revoked-router-with-full-disk.md), which needs the controller.

**Still open.** A router whose write hangs answers no fence, so it blocks the revocation like one that the controller cannot reach. It would have to join beside its open write, whose record could later replace the joined one. That was not tried.

**Test.** `test_a_failed_router_is_revoked_beside_one_that_cannot_write`, the expected failure `test_a_failed_router_is_revoked_beside_one_whose_write_hangs`, and the case `sites/unwritable-router-blocks-failover`.
