# Beside two adjacent failed routers, no standby replaced a leader that missed a router

**Found by** a model that tested the processes.

**How it showed.** A site of two routers was down, and the leader lost its route to a third. That router fell back to its safe plan beside a standby that reached it.

**Cause.** Nobody advertises the link between two failed routers as down. The standby assumed that the leader reached every router with a live link.

**Fix.** It no longer counts the routers that are disconnected from those that it reaches. The leader may still reach them, across a cut, and would then take the slice back. So an instance counts them for one cycle after it has led.
Leaving out only revoked routers was rejected: a leader that misses a router cannot revoke any.

**Cost.** In that case of a cut, the instances alternate once per cycle, and the smaller one revokes the routers behind the cut. No heartbeat says how many routers its sender reaches.

**Test.** `test_a_standby_replaces_a_leader_that_misses_a_router_beside_adjacent_failed_ones`, `test_instances_do_not_alternate_beside_a_cut_that_only_the_leader_reaches_across`, and the case `core/dead-site-prevents-takeover`.
