# A driver's policer drops were not exported

Found by a model that tested the running cluster and its commands.

- **Symptom:** `status` showed 180 Gbps of policer drops, but no router exported their counter, and `GeltrunSlicePolicerDrops` did not fire.
- **Cause:** The metric comes from `LinkLoadChanged` events, which only the emulated data plane logged.
- **Fix:** A router [logs its driver's readings](driver-cluster-verified-on-scenario-traffic.md) as those events.
- **Test:** `test_a_drivers_readings_are_logged_when_they_change` in `tests/router/test_logged_facts.py`, and the case `connectors/driver-policer-drops-not-exported`.
