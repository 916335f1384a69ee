# Counters by class made the guide's driver unreadable

**Found by.** A model that tested this release, with the guide's example driver.

**How it showed.** `status` listed every router as unreachable, `/metrics` returned 500, and `drain` failed.

**Cause.** The idle `admitted_byte_count` had no classes, and the state's decoder takes one shape for all three arrays of the demands.

**Fix.** An array of zeros takes the classes of the others. Any other mismatch makes the device unreadable, with a message.

**Test.** `tests/drivers/test_example_driver.py`: `test_a_state_with_counters_by_class_can_be_read`, and the case `devices/example-driver-reports-right-figures`.
