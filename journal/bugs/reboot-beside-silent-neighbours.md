# A rebooted router admitted nothing beside two silent neighbours

**Found by.** An audit of the documented limits.

**How it showed.** After a reboot with an intact disk, a router stayed in quarantine for a lease if two neighbours were down and no controller ran.

**Cause.** The two might have been the only witnesses of a write that a restored disk image lacks.

**Fix.** All neighbours are told of each write within 0.25 s, and save it. One that remembers exactly the stored write now verifies the store. The same neighbour exposes an image, which it did not before.

**Cost.** One more message to each other neighbour per rollout. A restored image is now resumed in one more case: a neighbour that was cut off right after the image's last write responds, and all that saw later writes are silent. The brief promises that a plan survives a restart, so that case is listed with the other open ones of disk images.

A common power loss within 1.25 s of a write leaves the neighbours with an earlier sequence. So the record also names the last write that was followed by 2 s without another, and any sequence from that one on counts.
The neighbour in the case above can thus have been cut off one rollout earlier.

**Still open.** If every responding neighbour has lost its disk or missed a whole rollout, two silent neighbours still mean quarantine. The router's inputs then equal those after a restored image, which must not resume.

**Test.** `test_a_router_that_reboots_beside_two_silent_neighbours_resumes_its_plan` and the five after it, of which the last is an expected failure, in `tests/router/test_recovery.py`.
