# A controller that started after a router's return took that router's allowance away

**Found by** a model that tested the cluster at its limits, as processes, in three of three runs.

**How it showed.** A site with two routers carried all of its 80 Gbps. Its controller restarted 7 s after one of them had returned, and the site then admitted 64 Gbps for 16 s.

**Cause.** The new controller's last reads covered the outage, so it estimated one router at the whole site and the other at 0. It had seen no change of service, and the returned router had no idle plan.

**Fix.** Before its first result, a controller divides the estimate of a site evenly if one of its routers has advertised its links, or was drained or undrained, within the last three reads. The router's reads must also show no traffic, or a large change. Each record's sequence is its time, so no message changed.
The first job waits up to 1 s for a status, which has the link state. An `empty` router now counts like one with an idle plan.

Dividing every estimate evenly would have brought back [an earlier bug](uneven-ingress-is-planned-evenly.md). Requiring the router to have under half of its part left 7% lost, since a read can cover half of the return.

The first fix lacked the condition on the reads. A model that tested it restarted an agent and the controller of a site with 70 and 10 Gbps, and the busy router admitted 54 Gbps for 15 s.

**Cost.** If a router has almost none of its site's traffic, and one of its links changed in the 30 s before a controller's start, that site is planned evenly [until its readings contradict that](even-division-throttles-busy-router.md).

**Test.** `test_a_controller_that_starts_after_a_return_plans_for_both_siblings`, `test_a_controller_that_starts_after_a_change_of_links_keeps_an_uneven_division`, and the case `sites/starting-controller-starves-returned-sibling`.
