# A resize and a concurrent drain lost 30%

**Found.** A model that tested the running cluster lowered one of a site's circuits to 10 Gbps and drained the other a second later.
Both predicted no loss.

**Cause.** Only `retire` wrote a proposal.

**Fix.** Every migration proposes each link that it lowers. Reading that as a removal would refuse every drain while a site's only
circuit is resized, so the proposal has the remaining capacity. It is in the version's unused `step`: routers compare a digest of their
records before they accept grants, so a new kind or field would stop loans between versions.

**Cost.** A command of 0.4.0 reads such a proposal as a removal.

**Test.** `test_concurrent_resize_counts_with_its_remaining_capacity` in `tests/ops/operations/test_guard.py`.
