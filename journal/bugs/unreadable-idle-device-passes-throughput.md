# An unreadable device without traffic passed the throughput check

**Found by** a model that tested the running cluster.

**Symptom.** 89 of 150 Gbps was "held, 100%", with no unknown cycle.

**Cause.** The unknown traffic was taken to be the last reading.

**Fix.** It is bounded by the capacity of the router's links. A violation remains one unless delivering all of that
would lift the cycle to 95%.

**Test.** `test_an_unreadable_idle_driver_may_have_any_traffic`, and the case of this name.
