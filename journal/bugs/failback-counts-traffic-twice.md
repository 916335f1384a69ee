# A failback counts traffic twice

Found by a model that tested the running cluster and its commands.

- **Symptom:** A constant 70 Gbps read as 123, and then as 52.
- **Cause:** Each series was averaged over its own span.
- **Fix and cost:** All series of a pair share one span. While one of them may be stalled, the pair keeps its rate. See [the common span](../counter-faults.md#one-common-span).
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
