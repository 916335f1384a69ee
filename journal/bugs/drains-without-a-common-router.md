# Drains that reached no common router did not see each other

**Found.** The model that wrote the proposals noted it in [operator-intent.md](../operator-intent.md). A model that listed the promises
added that `drain` could return while a cut-off region used the link.

**Cause.** A proposal needed only three routers. The wait skipped drained sites that no responding router heard, although two of them
can still send to each other.

**Fix.** Without `--force`, a proposal must be on more than half of the routers. A minority cannot know what the rest is doing, so no
check could be right there. A drain of a link is not confirmed while both of its ends are unresponsive, nor that of a site while it and
two of its neighbours are.

**Cost.** A minority region is drained only with `--force`.

**Test.** `test_unforced_drain_needs_a_majority_of_the_routers` in `tests/ops/operations/test_guard.py`, and
`test_drain_is_not_confirmed_inside_a_drained_region_that_is_cut_off` in `tests/ops/operations/test_drain.py`.
