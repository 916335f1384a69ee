# A device that was behind exported no policer drops

**Found by.** A model that tested this release.

**Cause.** One event marked both an unreadable device and one that lacked its policies, since `verify` treats them alike. The metric took both as unreadable.

**Fix.** The event has the optional field `is_only_behind`.

**Test.** `tests/node/monitoring/test_event_metrics.py`: `test_the_policer_counter_continues_while_the_device_is_only_behind`.
