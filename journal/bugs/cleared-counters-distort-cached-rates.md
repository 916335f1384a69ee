# One refresh outside its schedule distorted cached rates for good

- **Found by:** a model that tested drivers on the running cluster.
- **Symptom:** After counters with a cache of 10 s were cleared, 50 Gbps read as 480 Gbps for 2 s and as 0 for 8 s, until the agent restarted. An unforced drain then lost half of all traffic.
- **Cause:** The period was the shortest interval ever seen. Likewise, two changes in successive polls made a device live for good.
- **Fix:** The period is the median of a counter's last five intervals, since one extra refresh shortens two. A device stays live only while one of those was a single poll. Counters that have stopped do not count.
- **Cost:** A live device is treated as cached after five isolated packets, until a counter changes in successive polls again.
- **Test:** `test_a_refresh_outside_the_schedule_changes_no_rate`, `test_a_live_device_that_starts_to_cache_has_its_rates_again`; `connectors/cleared-counters-distort-cached-rates`.
