# A restart of the switch hid a link's drops

**Found by.** A model that tested 0.6.0.

**How it showed.** The metric stayed at 0 while the link dropped half of its traffic.

**Cause.** Drops were the meters' total less the interface's, which start at different times.

**Fix.** The difference is rebased at the first sample, and whenever either counter is reset.

**Test.** `tests/drivers/test_ovs_counters.py`: `test_drops_are_counted_whenever_the_switch_and_the_interface_started`.
