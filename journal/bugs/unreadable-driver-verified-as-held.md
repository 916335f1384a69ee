# An unreadable driver was verified on its last reading

**Found by** a model that tested the running cluster.

**Symptom.** `verify` printed "held" for 50 s in which no device could be read, and the traffic had risen fifteenfold.

**Cause.** The router logged the gap only when a read succeeded again.

**Fix.** It logs `DriverStatusChanged` at the first failed read and at the next successful one. The time between is
unknown, and no reading holds in it.

**Test.** `test_an_unreadable_driver_is_unknown` and `test_a_reading_does_not_hold_while_its_driver_is_unreadable`.
