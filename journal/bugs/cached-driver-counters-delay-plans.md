# A driver's cached counters delayed plans for minutes

Found by a model that tested the running cluster and its commands.

- **Symptom:** With `--gnmi-reads` and a driver that refreshed its counters twice a second, a step of traffic was not followed for 260 s.
  The cycle carried 84% of central.
- **Cause:** Every cached counter got a window of 200 s, because nothing showed the age of its values.
- **Fix:** A router notes when its driver's counters change, and gives a Get of `/geltrun/demands` that timestamp. The reader times each step by
  such timestamps. It accepts two steps that agree, and from then on each whose rate has at most doubled.
- **Rejected, by reasoning:** Counters that change at every read may be cached for 7 s, and then have steps that are 40% wrong.
- **Failed attempt:** A single step first had to last as long as the read interval, within 6%. Behind a refresh of 4 s, a ramp was then never measured
  (`clients/cached-counters-miss-a-ramp`).
- **A regression:** A driver that polls a caching device has steps that alternate, here by 20% (`clients/device-cache-biases-estimate`). Steps within
  the amplitude of a recent alternation are now replaced by their mean over about 100 s.
- **Cost:** A small step of a caching router's clock distorts one read. One comparison of the counters per poll. Counters that a driver refreshes in turn keep the long window, as do routers of 0.4.0.
- **Test:** `test_a_step_is_followed_behind_a_drivers_cache` in `tests/protocols/gnmi/test_reader.py`, `test_demand_timestamps.py`, and the case
  `clients/cached-driver-counters-delay-plans`.
