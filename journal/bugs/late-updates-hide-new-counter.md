# Late updates hid a new counter

Found by a model that tested the running cluster and its commands.

- **Symptom:** Beside a continuous series, a new series whose collector was often late counted as 0 for up to seven updates instead of three.
- **Cause:** Late updates are skipped, which left too few for a rate.
- **Fix and cost:** A counter with too few others uses all of its updates, unless it has missed scrapes. Those first rates may be less exact.
- **Test:** `test_a_new_counter_with_late_updates_has_a_rate_after_three` in `tests/shadow/prometheus/test_generated_counters.py`, and the case
  `clients/irregular-collector-reads-as-idle`.
