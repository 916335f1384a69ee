# A clock error of 0.96 s left a slice without plans

**Found by.** The random fault schedules (mixed seed 9002347 on 0.4.0).

**How it showed.** A slice of two routers got no plan for 1,425 s while its controller was up.

**Cause.** One router had started on a wall clock that was 1.96 s ahead. It later met a confirmed time 0.96 s behind its own, and kept its own, because it corrected only differences above half the tolerance. The slice's other router was 1 s behind true time. The controller moved only to a group of clocks within one tolerance, so it could not agree with both.

**Fix.** A router on an unconfirmed time takes a neighbour's confirmed one if they differ by over 0.25 s. A controller that finds no such group moves between clocks that are up to two tolerances apart. Renewing their leases is safer than letting them end on those clocks.

**Cost.** A backward correction interrupts such a router for under a second, in more cases.

**A second fix.** A single router that was too far from a majority of its slice got no plans until it had slewed back. The controller now prefers a time that all of its routers tolerate,
which exists up to a range of 3.75 s. That is safe since [the slower router's bridge starts earlier](clock-errors-overload-link-at-fallback.md). Beyond that range a router counts as having a clock fault.

**Test.** `test_a_router_without_a_confirmed_time_takes_a_neighbours_within_the_tolerance` and `test_a_controller_serves_two_routers_whose_confirmed_times_differ` in `tests/router/test_clocks.py`, and `test_a_controller_serves_a_router_whose_time_only_its_neighbours_tolerate`.
