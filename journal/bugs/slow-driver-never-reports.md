# A slow driver was cancelled before every report

**Found by.** A model that reviewed the fixes of drivers.

**How it showed.** The guide's example driver stayed unreadable for good if its login took 12 s, or each of its two reads 6 s. It had worked in 0.6.0. A pause of the agent for 12 s also cancelled a healthy driver.

**Cause.** `report_timeout_s`, new after 0.6.0, gave every call of `run` the same 10 s, and counted the agent's own pause.

**Fix.** Each expiry doubles the timeout, up to six times its value. After a report it is twice the time that the report took, if that is longer. It is counted in steps, so a pause is one step.

**Cost.** After an outage of over a minute, a call that hangs for good is replaced after up to 60 s instead of 10 s. The device still counts as unreadable after 2 s.

**Test.** `tests/drivers/test_agent.py`: `test_a_run_that_is_slower_than_its_timeout_gets_a_longer_one` and `test_a_pause_of_the_agent_is_no_timeout_of_its_driver`.
