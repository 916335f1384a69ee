# One live counter made a whole device count as live

- **Found by:** a model that tested drivers on the running cluster.
- **Symptom:** A device cached the counters to one site for 10 s, and not those to another. 80 Gbps read as 40, with spikes to 800, and 3 to 4% was lost for good. Two different periods did the same.
- **Cause:** The period and liveness were the device's, taken from its most frequent counter.
- **Fix:** Each counter also has its own, from its last five intervals.
- **A second bug:** A tester showed that the pauses between stray packets became a counter's period, so a later transfer's rate outlasted it by twice that (`connectors/stray-packets-prolong-cached-rate`). Traffic after stray packets now discards those intervals, and no counter's period exceeds both the declared one and the device's, or 300 s. Capping the device's period too was wrong: the declaration is the cluster's, and a device with a longer cache read 0 or 250 for 50 Gbps (`connectors/underdeclared-cache-distorts-rates`).
- **Still open:** Large bursts at regular times give the same counters as a cache. They read as their mean, and the next transfer's rate can outlast it by twice their distance.
- **Cost:** Without a declared period, a slower counter is right from its third refresh. A live counter that has had only isolated packets follows a step up to two polls later.
- **Test:** `test_each_counter_has_its_own_period`, `test_earlier_pauses_prolong_no_rate`; `connectors/one-live-counter-throttles-cached-device`.
