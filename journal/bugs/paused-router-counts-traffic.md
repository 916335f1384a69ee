# A paused router counts traffic

Found by a model that tested the running cluster and its clients.

- **Symptom:** An emulated router counted 950 Gb as sent while its neighbour received 150.
- **Cause:** Counters integrated the last rate up to the next reading, also across a pause.
- **Fix and cost:** The admitted, sent and dropped counters stop 3 s after the data plane's last step, which now comes at least every second. They still count up to 3 s of a pause, and omit the rest of a longer stall under overload.
- **Test:** `tests/router/test_forwarder.py`.
