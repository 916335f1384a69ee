# Traffic between recreated series counted twice

Found by a model that tested the running cluster and its commands.

- **Symptom:** 40 Gbps alternated between two paths whose counters restarted at 0. `shadow` measured 80 Gbps.
- **Cause:** A regression of [filling a series' gaps](short-lived-series-idle-their-pair.md), which also filled the time in which it did not exist.
- **Fix:** An absence before a restart at 0 is not filled.
- **Test:** `test_traffic_may_alternate_between_two_recreated_series` in `tests/shadow/prometheus/test_generated_counters.py`, and the case `clients/recreated-series-count-twice`.
