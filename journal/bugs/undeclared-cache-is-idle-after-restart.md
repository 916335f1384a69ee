# An undeclared cache read as 0 after each restart of its agent

- **Found by:** a model that read the driver's adapter.
- **Symptom:** For up to two refreshes the router's traffic was 0 in `status` and in a drain's prediction.
- **Cause:** Unchanged counters look like an idle device, and the new process had forgotten the cache.
- **Fix:** The agent stores the measured period in its data directory. The next process reports the rates as unknown, as for a declared period. Doing that for every device was rejected: a restarted idle router would block unforced commands for ten minutes.
- **A second bug:** A tester showed that two stray packets on an idle device were stored as a period, so that it was unreadable for 40 s after a restart (`devices/two-packets-make-restart-unreadable`). Only steps of over 1 MiB now set the stored period.
- **Still open:** An agent's first start, and one with an empty disk, cannot tell the two apart.
- **Test:** `test_an_undeclared_cache_is_not_idle_after_a_restart`, `test_stray_packets_leave_no_cache_period_for_the_next_process`.
