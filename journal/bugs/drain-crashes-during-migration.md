# `drain` crashed during a migration that adds a bundle

**Found.** A model that tested the running cluster committed one slice first. Every `drain` then ended with an `IndexError`, even with
`--force`.

**Cause.** Every router's allowance was read with the shares of one deployment.

**Fix.** Each allowance is read with its router's own deployment, as a fraction of the slice's share. Frozen paths are fitted on the
largest loaded topology, with no capacity on the arcs that the predicted deployment lacks. My first version made the same mistake when
going back with a drained added circuit; each deployment now has its own link state.

**Cost.** None.

**Test.** `test_drain_is_predicted_while_routers_use_an_added_bundle` and
`test_return_to_a_smaller_topology_is_checked_with_the_drains_in_force` in `tests/ops/operations/test_guard.py`.

The same error kept an interrupted `circuit add` of a new bundle from finishing: the case `maintenance/interrupted-circuit-add-cannot-finish`.
