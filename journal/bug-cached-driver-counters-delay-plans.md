# A driver's cached counters delayed plans for minutes

Found by a model that tested the running cluster and its commands.

- **Symptom:** With `--gnmi-reads` and a driver that refreshed its counters twice a second, a step of traffic was not followed for 260 s.
  The cycle carried 84% of central.
- **Cause:** Every cached counter got a window of 200 s, because nothing showed the age of its values.
- **Fix:** A router notes when its driver's counters change, and gives a Get of `/geltrun/demands` that timestamp. The reader times each step by
  such timestamps. It accepts two steps that agree, or one whose duration the local clock confirms within 6% and whose rate has at most doubled.
- **Rejected, by reasoning:** Counters that change at every read may be cached for 7 s, and then have steps that are 40% wrong.
- **Cost:** One comparison of the counters per poll. Counters that a driver refreshes in turn keep the long window, as do routers of 0.4.0.
- **Test:** `test_a_step_is_followed_behind_a_drivers_cache` in `tests/protocols/gnmi/test_reader.py`, `test_demand_timestamps.py`, and the case
  `clients/cached-driver-counters-delay-plans`.
