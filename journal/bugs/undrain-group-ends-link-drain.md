# A repeated `undrain --group` ended a link's own drain

**Found by** a model that tested 0.6.0.

**How it showed.** After `drain --group`, `undrain --group` and `drain --link`, a second `undrain --group` returned the link to service.

**Cause.** A link's own drain was recorded by name only while a drained group included the link.

**Fix.** Every drain records a hold of each of its links. See [drains by name](../drains-by-name.md).

**Test.** `test_repeated_undrain_of_a_group_keeps_a_later_drain_of_its_link` in `tests/ops/operations/test_drain_names.py`.
