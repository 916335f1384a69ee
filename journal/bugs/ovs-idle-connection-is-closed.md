# The switch closed the idle programming connection

**Found by.** A model that tested 0.6.0.

**How it showed.** With cycles of 300 s, each plan first failed with `IncompleteReadError`.

**Cause.** That connection answered echo requests only during a call.

**Fix.** Each poll sends a barrier on it, to read the reports of changes.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_change_by_another_client_is_reported_and_undone` needs that barrier. The case waits for the switch's real timeout.
