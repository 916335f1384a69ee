# A full disk and a stopped router left a slice without plans

**Found by.** A model that [read the code](../testing/classes-and-standbys-under-faults.md); then scripted.

**How it showed.** In a slice of three, one router's disk was full and another stopped. The healthy router fell back to its safe plan while its controller ran.

**Cause.** The leader campaigned to revoke the stopped router. The one with the full disk had kept voting, which needs no write, but could not save the new election ID.

**Fix.** No revocation starts while a member refuses plans because it cannot write. The two are then a majority in the old election.

**Cost.** The stopped router's safe allowance stays reserved meanwhile.

**A second fix.** Any other campaign, such as a takeover, still lost that vote. If no majority can vote, the instance now lets a router that cannot write keep the fence
in memory. That router abstains, and counts only towards the quorum of all routers. Such routers must be a minority, because after a restart they vote for the previous leader again.
A volatile vote was rejected: every instance would then have to rebuild its table after each restart of a router, which 0.4.0 does not. Reserving disk space would not help a read-only disk.

**Its cost.** The takeover waits about 6 s for three refusals. If that router restarts after joining a generation in memory, it is revoked. `Fence` has a new field, which 0.4.0 ignores.

**Still open.** If most routers cannot write, the others get no plans from a new leader. No record of its election could outlast a restart of that majority.
An attempt counted a volatile majority as a quorum. That majority then restarted and followed the old leader again, and the slice exceeded its share in two of three scripted timings.
The gain was small too: the routers that cannot write release nothing, so the third got 100.3% of its safe allowance.

**Test.** The tests with "full_disk" or "volatile" in their names, in `tests/controller/test_generations.py`.
