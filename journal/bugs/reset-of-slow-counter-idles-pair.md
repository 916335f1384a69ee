# A reset of a slow counter idles its pair

Found by a model that tested the running cluster and its commands.

- **Symptom:** A pair read 0 Gbps for 17 polls after one reset.
- **Cause:** One decrease among five steps discarded every increment.
- **Fix and cost:** One decrease discards only its neighbours, and retained samples supply earlier increments. See [the common span](../counter-faults.md#one-common-span).
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
