# Replicas without a replica label count twice

Found by a model that tested counter faults with a real Prometheus.

- **Symptom:** Two collectors of one counter doubled its pair's rate.
- **Cause:** Only a label whose name contains `replica` identified a copy.
- **Fix and cost:** Series that differ only in `instance`, and whose values agree to 1.5 updates and 0.01%, count once. Two routers scraped directly count once too while their lifetime totals agree that closely. Copies that differ in another label still count twice, since that label may name a router.
- **Test:** `tests/shadow/prometheus/test_matrix.py`.
- **Failed attempt:** Comparing the values under any label passed `test_replicas_may_differ_in_any_label`, but halved the traffic of two routers that
  share a load, in five tests. Both have the same samples, so only the label's name can decide.
