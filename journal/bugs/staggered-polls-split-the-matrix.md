# Staggered polls split the matrix

Found by a model that tested the running cluster and its commands.

- **Symptom:** Routers with their own timestamps gave matrices with a sixth to a half of the traffic, or a refusal.
- **Cause:** The interval came from the smallest step, so one late poll or a site's second router defined it. The jitter
  limit applied to a step, which has the jitter of two polls.
- **Fix and cost:** A pair's rows in one poll are merged first. The interval is the median of the common steps, and the
  jitter bound applies to consecutive steps together. Two or three polls that all lie within 10 s are now one poll,
  unless `--interval-seconds` is lower.
- **Test:** `tests/ops/formats/test_poll_times.py`.
