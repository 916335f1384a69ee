# A slow counter reads zero early

Found by a model that tested the running cluster and its commands.

- **Symptom:** A counter read 0 Gbps after 2 missed updates instead of 7.
- **Cause:** A counter without a change in 12 polls was taken for a fast, idle one.
- **Fix and cost:** Samples of a pair that repeats values are retained for 144 polls. See [the common span](../counter-faults.md#one-common-span).
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
