# One slow router made a slice's controllers take over in turn

**Found by.** A model that traced [the missed cycles of an audit](combined-faults-lose-throughput.md).

**How it showed.** On starved CPUs, one audit had 23 takeovers from working leaders. Each began a new campaign, so a revoked router waited 22 s for its plan.

**Cause.** A heartbeat's age counts from its sending, and the leader sends one only after a reply. A router that answered seconds late therefore reported no heartbeats, and each standby in turn
concluded that it reached more routers than the leader. In simulation, a delay of 5 s to one router caused 20 takeovers in two minutes.

**Fix.** For that comparison, a standby allows for how late the router answers its own polls.

**Cost.** If the leader really cannot reach such a router, the takeover is later by twice that lateness.

**Still open.** If all routers of the slice are that slow, the instances still alternate, up to four times a minute. Waiting then too would delay the takeover from a dead leader.

**Test.** `test_slow_router_causes_a_takeover_only_if_the_leader_cannot_reach_it` in `tests/controller/test_standby.py`, and an expected failure after it.
