# One live counter made a whole device count as live

- **Found by:** a model that tested drivers on the running cluster.
- **Symptom:** A device cached the counters to one site for 10 s, and not those to another. 80 Gbps read as 40, with spikes to 800, and 3 to 4% was lost for good. Two different periods did the same.
- **Cause:** The period and liveness were the device's, taken from its most frequent counter.
- **Fix:** Each counter also has its own, from its last five intervals.
- **Cost:** Without a declared period, a slower counter is right from its third refresh. A live counter that has had only isolated packets follows a step up to two polls later.
- **Test:** `test_each_counter_has_its_own_period`; `connectors/one-live-counter-throttles-cached-device`.
