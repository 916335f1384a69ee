# A gap in scrapes distorts a slow counter

Found by a model that tested the running cluster and its commands.

- **Symptom:** A constant 80 Gbps read as 50, and later as 114.
- **Cause:** A value was dated by its first sample, however late that came.
- **Fix and cost:** No span starts or ends at a value that follows a gap or is overdue. See [the common span](../counter-faults.md#one-common-span).
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
