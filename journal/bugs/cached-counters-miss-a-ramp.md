# A ramp was not measured behind a driver's cache

Found by a model that tested the running cluster and its commands.

- **Symptom:** With `--gnmi-reads` and counters that were refreshed every 4 s, a gradual swap between two routers carried 75% of the cycle's traffic.
- **Cause:** [A dated step](cached-driver-counters-delay-plans.md) had to last as long as the read interval, or repeat the previous rate. These steps lasted 8 or 12 s, and all differed.
- **Fix:** After two steps that agree, each step counts whose rate has at most doubled.
- **Test:** `test_a_ramp_is_followed_behind_a_drivers_cache` in `tests/protocols/gnmi/test_reader.py`, and the case `clients/cached-counters-miss-a-ramp`.
