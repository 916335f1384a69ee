# A device's own cache biased the estimate

Found by a model that tested the running cluster and its commands.

- **Symptom:** A device updated its counters every 4 s, and its driver polled them every 5 s. Constant traffic of 98 Gbps was estimated at 117.5.
- **Cause:** A regression of [dating counters by the driver's poll](cached-driver-counters-delay-plans.md). A step of 10 s then has the bytes of 8 or 12 s.
- **Fix:** Steps within the amplitude of a recent alternation are replaced by their mean over about 100 s.
- **Test:** `test_a_driver_may_poll_a_device_that_caches` in `tests/protocols/gnmi/test_reader.py`, and the case `clients/device-cache-biases-estimate`.
