# A stopped router overloaded a distant emulated link

**Found by** a model that tested the running cluster.

**Symptom.** After a headend was killed, a link six hops away carried 115% for a second and dropped traffic.

**Cause.** The withdrawal of its flows moves one hop per step, while the controller gives its allowance away at once. An arc skips only flows whose
headend has acknowledged a later generation, and a stopped headend acknowledges nothing.

**Fix.** When a router's link state shows that no path leads from a headend to it, it ends the generation of that headend's flows that it holds.
That travels with the flows, like any entry of the vector clock. The rule reads neither capacity nor load.

**Rejected.** Skipping the flows only *while* the headend is unreachable: a router can return before its old flows have left the network.
Acting only on a controller's revocation misses loans, which also move after a cut.

**Cost.** One graph search per change of link state.

**Test.** `test_the_flows_of_a_cut_off_headend_are_not_added_to_those_that_replace_them` and `test_a_cut_hides_no_overload_by_connected_headends`.
