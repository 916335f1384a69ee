# An empty switch reported no traffic, and so no loss

**Found by.** The drill `devices/switch-drill`.

**How it showed.** After a switch and its agent had restarted together, `status` lacked the 150 Gbps that this router was dropping, and then had half of them.

**Cause.** The counters are meters, which an empty switch lacks. The driver took them as 0, also in the mean of the next second. A new agent's first sample had no rates either.

**Fix.** The device is unreadable until two samples have had meters.

**Test.** `tests/drivers/test_ovs_counters.py`: `test_an_empty_switch_has_no_rates_and_lowers_no_later_ones`.

The same drill showed `status` without its measured deliveries whenever one agent had seen none since its start, because 0 can also mean "not measured". A driver can now declare `measures_deliveries`:
`tests/router/test_driver_state.py`, `test_no_deliveries_are_a_measurement_if_the_driver_says_so`.
