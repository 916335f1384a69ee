# A retirement lost more than it predicted

**Found.** Models that tested the running cluster retired circuits whose detours need loans. The commands predicted no loss, and 1.3 to 3.1% were lost.

**Cause.** The prediction was right, and the routers wrong. A relay updated its capacities only at a change of link state, which a circuit command
does not cause. So it kept claiming the retired circuit, and borrowed nothing for the detour. In an open migration it also claimed the larger of
both deployments' capacities, although its slice's plans use only the active one.

**Fix.** A change of capacity starts rounds as a failure does. A slice bids on its active deployment's capacities. Since slices commit in turn,
relays exchange bids as the same fractions of the larger capacity.

**A second cause.** I first simulated the case without the command, where three of six seeds lost 1.2 to 2.0%. One high reading had recalled 1.1 times
a lender's load. Only a new publication ends a recall, but the deadband left the recall out, so on constant traffic it never ended. Now it is included, and
those seeds lose at most 0.03%. That alone did not fix the case.

**Cost.** Pricing rounds at each step that changes a capacity, and one more transfer after a recall that another slice needs back.

**Test.** `test_slice_borrows_for_the_detour_around_a_changed_circuit`, `test_a_recall_ends_once_the_lender_no_longer_needs_it`, and the case
`operations/retire-loses-more-than-predicted`.
