# A group of routers that starts with one clock error uses it

**Found by.** The random fault schedules (mixed seeds 9010390, 9011426, 9011687, 9002572 and 51000152). **Open.**

**How it shows.** Two of five routers start with the same wrong wall clock, and admit traffic by it. A router with the right time admits nothing while they are its only neighbours.

**Cause.** No majority of right clocks is connected. The group's inputs equal those of routers with right clocks after a longer or shorter outage, which must resume. The router beside them has the inputs of a router with a wrong clock beside two right ones. So no rule on these inputs is right in both cases. Its traffic has no link to use either way.

**Why the schedules reported it.** The `clock` invariant excuses a router without a time source. The checker took a starting router for a source as soon as it was connected to one, even if that lasted 2 ms and no message had crossed. A router now counts only once it has finished its start, or the cluster's first vote (seed 71000121).

[Another fix](wrong-time-revokes-routers.md) keeps such a group from stopping routers that have other neighbours.

**Test.** The expected failures on a region and on a group, in `tests/router/test_clocks.py`.
