# Views ignored what a device dropped

- **Found by:** a model that tested 0.6.0.
- **How it showed:** One connection exceeded the meter of its path and lost a third of its traffic, while `show demand` said that all was carried. The page also called overload `ok` while every device was unreadable, and `show link` gave a blocked link its full capacity.
- **Cause:** Admitted rates were computed from the policies. A missing utilization counted as 0. A device's capacity replaced that of the link state.
- **Fix:** The agent derives admitted rates from the ratio of its device's counters over the last second (`router/admission_meter.py`), which needs no change of a driver. Polls and logs carry them. A promise that rests on measurements is `unknown` with an unreadable device. A bundle with members down has at most the capacity of the others.
- **Test:** `tests/router/test_admission_meter.py`, the last three tests of `tests/ops/inspection/test_polled_states.py`, and the case `devices/show-demand-ignores-device-drops`.
