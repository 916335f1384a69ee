# The guide's driver raised the alert for rate limits

**Found by.** A model that tested this release.

**How it showed.** `GeltrunRateLimitDrops` was pending on a healthy cluster.

**Cause.** The driver counts no admitted bytes, and the metrics and gNMI exported its 0.

**Fix.** The agent counts what the rate limits permit, as `status` assumes. Omitting the metric would have falsified a slice's sum, and hidden real drops.

**Test.** `tests/drivers/test_example_driver.py`: `test_the_admitted_counter_follows_the_rate_limits`.
