# A bursty series delays its pair

Found by a model that tested the running cluster and its commands.

- **Symptom:** `shadow` needed 29 polls to follow a step beside a series with 3% of the traffic.
- **Cause:** All series of a pair got the longest span of any.
- **Fix and cost:** The series that need no mean now bound the result: the pair sends at least their rate, and at most
  that plus the others' bursts. Traffic that moves between series stays within both bounds, so it still counts once. A
  threshold on the small series' mean would have left the bug for a larger one. Beside a slow collector's series, or
  bursts within one scrape, a fall still takes about 20 scrapes, because the traffic may have moved there.
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
