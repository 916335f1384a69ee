# A hung switch attracted traffic for 7.6 s

**Found by.** The drill `devices/switch-drill`.

**Cause.** The 2.5 s after which a switch's links fail began only when its read had timed out, after 5 s.

**Fix.** They count from the last response. They are counted in ten steps, and a late step does not count, so that an agent that is paused or short of CPU time does not blame its switch.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_the_links_of_a_hung_switch_fail_before_its_read_times_out`.
