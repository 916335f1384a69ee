# A freeze inside a paused commit passed both checks

**Found by.** A model that read the code.

**Symptom.** A `freeze` that completed between a commit's last check and its write was seen by neither command's check, so the commit could cut off a site.

**Cause.** A commit holds no proposal, and `freeze` could not tell it from a migration that is only prepared.

**Fix.** A command that commits numbers its ballot's writes from 2^30. The first is on every router before its checks, and `freeze` then checks against the
target. A commit that leaves slices prepared withdraws its ballot. Routers of 0.4.0 store these records unchanged.

**Options that lost.** Proposals do not cover shares or the segment depth. Checking every prepared migration would refuse harmless freezes.

**Cost.** A killed commit counts as running until the next step of a migration.

**Test.** `test_a_freeze_sees_a_commit_from_before_its_checks_until_its_end`.
