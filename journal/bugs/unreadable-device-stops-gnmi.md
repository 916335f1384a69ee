# An unreadable device stopped all of gNMI

**Found by.** A model that tested 0.6.0.

**How it showed.** Even the lease state failed with UNKNOWN, and subscriptions ended.

**Cause.** Every request read the device.

**Fix.** Only counters are withheld. A stream deletes none, and a Get of only counters returns UNAVAILABLE, which a controller takes for a lost read and not for an idle router.

**Test.** `tests/protocols/gnmi/test_demand_timestamps.py`: `test_an_unreadable_device_withholds_only_the_counters`.
