# Headends used an undrained member before its device did

**Found by.** A model that reviewed the fixes of drivers.

**How it showed.** After `undrain --link`, a headend admitted 90 Gbps for a bundle whose device still used one member of 50. That lasted as long as the device was slow or refused states.

**Cause.** `DesiredState.drained_links`, new after 0.6.0, was ordered against the headends only in a drain. One record ended the drain for both.

**Fix.** `undrain` first ends only the enforcement, and waits for the devices at both ends. A router whose device lacks that state for 8 s withdraws, as for any change of a link. So the command can proceed after 14 s even without a response, and is still never refused.

We rejected two other designs. Advertising the member as down would order its return by the device gate, but blocks it and fires the alerts of a failure. Failing the command would keep capacity drained because one router is cut off from the operator.

**Cost.** One more round in such an undrain. If the command is interrupted between its two writes, the member is drained but carries its part of the bundle's traffic, until `drain` or `undrain` is repeated.

**Test.** The case `connectors/undrained-member-overloads-bundle`; `tests/ops/operations/test_drain.py`: `test_an_undrain_returns_a_member_to_its_bundle_before_any_headend_uses_it`; `tests/drivers/test_simulated_devices.py`: `test_a_router_whose_device_lacks_an_undrained_member_withdraws`.
