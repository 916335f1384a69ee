# `undrain --group` left a former member drained

**Found by** a model that tested 0.6.0.

**How it showed.** A migration had moved a drained link to another group. The command printed only "Undrained."

**Cause.** It resolved the group in the present deployment.

**Fix.** It ends the group's [holds](../drains-by-name.md), also if the group no longer exists.

**Test.** `test_links_stay_drained_until_the_undrain_of_a_group_that_is_removed` in `tests/ops/operations/test_drain_names.py`.
