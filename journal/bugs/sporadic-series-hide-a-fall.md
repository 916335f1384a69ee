# Series of rare bursts hid a fall of their pair

Found by a model that tested the running cluster and its commands.

- **Symptom:** Beside four series with 0.8 Gbps of rare bursts, a fall from 40 to 10 Gbps read as 40 and then as 0 for over 100 scrapes.
  Release 0.4.0 was right.
- **Cause:** The bursts were taken for updates of very slow collectors, so the pair's common span was old, or there was none.
- **Fix:** Beside a continuous series, a counter whose changes are irregular or over 16 polls apart has bursts. Each of its samples
  is current, and it counts with its mean over 20 scrapes.
- **Cost:** A stalled collector of such a counter is not bridged. 264 generated faults of one continuous and one slow counter gave the same errors as before.
- **A regression:** At first an irregular collector also counted as bursts, and as 0 if its steps were too large for one scrape
  (`clients/irregular-collector-reads-as-idle`). Such steps, or steps in proportion to their durations, now show a collector.
  With that rule, pairs of several such series and no continuous one have their mean too. For a single series it made a slow, pausing counter read as 0, and was undone.
- **Open:** A few bursts at equal, shorter intervals still look like a slow collector, and delay a fall by up to about 40 scrapes.
- **Test:** `test_rare_bursts_do_not_hide_a_fall_of_a_steady_series` in `tests/shadow/prometheus/test_generated_counters.py`, and the case
  `clients/sporadic-series-hide-a-fall`.
