# Traffic from a site to itself fires the alerts on drops

Found by a model that tested the running cluster and its clients.

- **Symptom:** A matrix with a diagonal raised `GeltrunInteractiveDrops`, and `status` showed the diagonal as limited.
- **Cause:** Such traffic has no policy, so it counted as offered but never as admitted.
- **Fix and cost:** The metrics of offered bytes, and the limited and lost rates of `status`, omit it. No cost.
- **Test:** `tests/node/monitoring/test_share_metrics.py`.
