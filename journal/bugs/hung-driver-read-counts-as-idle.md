# A device whose reads hung counted as idle

**Found by.** A model that tested 0.6.0.

**How it showed.** gNMI served its old counters with the present time, so its rate limits fell. No alert fired.

**Cause.** Nothing checked the age of the last report.

**Fix.** Measurements are refused once counters are 2 s later than the previous report was, and `run` is cancelled and repeated after `report_timeout_s`. A driver that meters rates itself may still report only changes.

**Cost.** A driver that never reports counters or rates, against its contract, is now unreadable. It cannot be told from one whose first read hangs.

**Test.** `tests/drivers/test_agent.py`: `test_stale_counters_are_no_measurements`, `test_a_run_that_ends_or_hangs_is_reported_and_repeated`.
