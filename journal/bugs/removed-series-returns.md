# A removed series returns

Found by a model that tested the running cluster and its commands.

- **Symptom:** When any counter repeated a value, pairs went back to the rates of series removed up to 48 polls earlier.
- **Cause:** The long window replaced every rate, and nothing checked the age of a series.
- **Fix and cost:** A series without a sample in 12 polls is 0 from its last sample on, in any window. See [the common span](../counter-faults.md#one-common-span).
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
