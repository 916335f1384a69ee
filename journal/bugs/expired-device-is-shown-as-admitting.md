# A device with expired policies was shown as admitting traffic

**Found by.** A model that tested this release.

**How it showed.** A device refused calls until its policies had expired. `status` still showed no loss.

**Cause.** The agent reported the last installed policies whatever their expiry.

**Fix.** Their rate limits are reported as 0 from then on.

**Test.** `tests/drivers/test_example_driver.py`: `test_expired_policies_of_a_device_admit_nothing`.
