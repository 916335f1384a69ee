# An unknown rate counted as no traffic

**Found by.** A model that tested this release, as `unknown-rate-disables-loss-check` and `unknown-rate-confirms-router-drain`.

**How it showed.** Devices cached their counters for 30 s, and an agent restarted. An unforced drain predicted no loss and lost 43%, and `drain --router` succeeded while all traffic still entered.

**Cause.** Until it had measured a rate, the agent reported 0.

**Fix.** It reports the device as unreadable to commands, `status` and `verify`, which already handle that. gNMI and the metrics keep the counters, or controllers would wait two more refreshes.

**Cost.** Within two refreshes of restarting half of the agents, a drain needs `--force`. A cache that is not declared still looks idle for two refreshes.
The first version took its first refresh as unknown. A model that tested it showed that one packet then made an idle device unreadable for 600 s.

**Test.** `tests/drivers/test_example_driver.py`: `test_a_rate_is_unknown_until_cached_counters_have_changed`.
