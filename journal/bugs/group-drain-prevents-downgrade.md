# An earlier version failed obscurely on a later store

**Found by** a model that tested 0.6.0.

**How it showed.** After one `drain --group`, a router that went back to 0.5.0 exited with "Invalid enum value", and the guide gave no way back.

**Cause.** Stores got new kinds of record without a new format number.

**Fix.** Stores have format 3, which 0.5.0 and 0.6.0 refuse by its number. The upgrade guide has the steps for going back. The conversion keeps the write marker valid: treating it like that of format 1 would have made each upgraded router distrust its plan.

**Cost.** A router goes back only without its store, so it needs its controller and its neighbours.

**Test.** `test_store_of_format_2_gets_a_format_that_earlier_versions_refuse` in `tests/storage/test_store.py`, and the case `operations/drains-survive-upgrade`.
