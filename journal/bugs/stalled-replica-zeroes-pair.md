# A stalled replica zeroes its pair

Found by a model that tested the running cluster and its commands.

- **Symptom:** A pair read 0 Gbps beside a healthy replica.
- **Cause:** The replica with the newest increment counted, and an idle counter's increment is always the newest.
- **Fix and cost:** The replica that changed last counts. No cost.
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
