# A full disk and a stopped router left a slice without plans

**Found by.** A model that [read the code](testing-classes-and-standbys-under-faults.md); then scripted.

**How it showed.** In a slice of three, one router's disk was full and another stopped. The healthy router fell back to its safe plan while its controller ran.

**Cause.** The leader campaigned to revoke the stopped router. The one with the full disk had kept voting, which needs no write, but could not save the new election ID.

**Fix.** No revocation starts while a member refuses plans because it cannot write. The two are then a majority in the old election.

**Cost.** The stopped router's safe allowance stays reserved meanwhile.

**Still open.** Any campaign for another reason, such as a takeover, and one that starts before the first refusals, still loses that vote.

**Test.** `test_router_with_a_full_disk_keeps_its_vote_when_another_stops` in `tests/controller/test_generations.py`, which also has an expected failure for a takeover.
