# A switch that lost its flows was never programmed again

**Found by.** A model that tested 0.6.0.

**How it showed.** After `ovs-ofctl del-flows` it dropped every packet, while its agent acknowledged ten more plans.

**Cause.** The driver sent only differences from its own copy.

**Fix.** The switch reports every other client's change of a flow or meter, and the driver then reconciles. See [the design](../switch-change-detection.md).

**Cost.** The driver needs Open vSwitch 3.0, and sends one more barrier per poll and per call.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_change_by_another_client_is_reported_and_undone`, `test_no_state_is_confirmed_on_a_flushed_switch`.
