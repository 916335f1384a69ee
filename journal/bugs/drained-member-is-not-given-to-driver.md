# A drained member of a bundle kept its traffic

**Found by.** A model that tested 0.6.0.

**How it showed.** `drain --link` said that no router sent traffic through it, while the device still divided 60 Gbps over both members.

**Cause.** A drain only lowered the bundle's budget. `DesiredState` did not name the member.

**Fix.** `DesiredState.drained_links` names it. Removing it with the router's own plan would overload the other members until every slice had rerouted. So the command first waits for all headends, then marks the drain as enforced, and waits until both ends' devices have that. An undrain returns the member at once.

**Cost.** Two more rounds in such a drain. A driver must implement the new field.

**Test.** `tests/drivers/test_simulated_devices.py`: `test_a_member_leaves_its_bundle_once_its_drain_is_enforced`; `tests/ops/operations/test_drain.py`: `test_drain_of_a_member_returns_once_both_ends_have_left_it_out_of_their_bundle`.
