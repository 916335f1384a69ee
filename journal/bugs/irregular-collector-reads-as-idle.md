# A series with an irregular collector read as idle

Found by a model that tested the running cluster and its commands.

- **Symptom:** A pair had a continuous series of 10 Gbps, and one of 40 Gbps whose updates came late. `shadow` measured 10 Gbps.
- **Cause:** A regression of [the rule for rare bursts](sporadic-series-hide-a-fall.md). Each update was divided by one scrape interval, and then discarded as above the site's capacity.
- **Fix:** Steps that are too large for one scrape, or in proportion to their durations, show a collector. The first samples needed [another fix](late-updates-hide-new-counter.md).
- **Test:** `test_the_updates_of_an_irregular_collector_are_no_bursts` in `tests/shadow/prometheus/test_generated_counters.py`, and the case `clients/irregular-collector-reads-as-idle`.
