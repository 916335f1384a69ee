# A drain hung while no device could be read

**Found by.** A model that tested this release.

**How it showed.** `drain` printed a traceback, held its turn for 120 s, and then suggested a longer timeout.

**Cause.** The prediction took the first of no router states. A future refuses the resulting `StopIteration`, so it never completed.

**Fix.** A prediction without any router's traffic is refused at once. A worker thread turns `StopIteration` into another error.

**Test.** `tests/ops/operations/test_preview.py`: `test_a_command_is_refused_at_once_if_no_device_can_be_read`.
