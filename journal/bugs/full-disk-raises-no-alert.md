# A full disk raised no alert

- **Found by:** a model that reviewed the stores' reserved space.
- **Symptom:** No alert fired on a full disk until the reserve ran out, while the event log had gaps.
- **Cause:** `GeltrunStoreFailing` counts failed writes, which the reserve now prevents.
- **Fix:** Each node exports `geltrun_disk_free_bytes`, and `GeltrunDiskFull` fires under 64 MiB. A count of the log's failed writes would fire only after the loss.
- **Test:** `tests/node/monitoring/alerts_test.yml`, and `test_prometheus_scrapes_every_node_and_alerts_on_an_unresponsive_controller`, which requires every metric.
