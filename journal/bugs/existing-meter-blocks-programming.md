# A meter with two bands blocked the agent

**Found by.** A model that tested 0.6.0.

**How it showed.** The switch could be neither read nor programmed.

**Cause.** Statistics were decoded as records of one size.

**Fix.** Records are split by their lengths if any differs.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_meter_with_two_bands_is_read_and_removed`.
