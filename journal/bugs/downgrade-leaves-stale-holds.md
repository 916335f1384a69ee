# Holds outlasted an undrain of 0.6.0

**Found by.** A model that tested the operator's tools.

**How it showed.** After a return to 0.6.0, an `undrain --group` there, and a second upgrade, the undrain of another group left a link drained, "by a group that it has left".

**Cause.** 0.6.0 clears the records of the link and of the group, and knows no holds. The next drain of the link then replaced the only record that showed them to be stale.

**Fix.** A drain, or a migration that adds a link to a drained group, clears the holds of a link in service that precede its last undrain.

**Test.** `test_hold_that_an_undrain_of_version_0_6_0_has_left_keeps_no_link`, and the case `tools/downgrade-leaves-stale-holds`.
