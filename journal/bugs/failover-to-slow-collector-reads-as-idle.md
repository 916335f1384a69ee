# A failover to a counter with a slower collector read as idle

Found by a model that generated faults of counters.

- **Symptom:** Traffic moved from a continuous counter to an idle one that is updated every 6 scrapes. The pair read as 0 for 4 polls.
- **Cause:** The first counter's pause was recognized before the second one's first step was confirmed.
- **Fix and cost:** A pair of several counters keeps its rate instead of reading 0 while one has an unconfirmed change.
- **Open:** Until that change, the samples are those of a stop beside an idle backup. So a collector that takes over 7 scrapes still gives 0.
- **Test:** `test_traffic_may_move_to_an_idle_counter_with_a_slower_collector` in `tests/shadow/prometheus/test_generated_counters.py`.
