# A gNMI outage renews leases

Found by a model that tested the running cluster and its clients.

- **Symptom:** With every Get failing, a controller renewed its plans from an old estimate, and `events` showed no outage.
- **Cause:** A read that no router answered was passed on as an empty read of its cycle.
- **Fix and cost:** It is no telemetry, so the slice falls back after 3 cycles, as it does without a replayer. A router that answers a probe with an error counts as reachable, so `events` lists an outage of telemetry and no partition.
- **Test:** `tests/protocols/gnmi/test_reader.py` and `tests/controller/test_idle_cycles.py`.
