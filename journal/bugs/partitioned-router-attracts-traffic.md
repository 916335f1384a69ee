# A router on the small side of a partition keeps attracting its site's traffic

**Found by** a model that read the rule for routers in service, and shown in a simulation. **Open; a fix was undone.**

**How it shows.** One of a site's two routers is cut off together with one other site. It keeps half of the site's traffic, and drops it: the site admits 45 of 90 Gbps for as long as the cut lasts. With two of three routers on that side it admits 30.
Routers that are cut off without any other site are not affected.

**Cause.** A router is in service if it has a live link to any other site. It attracts traffic to all destinations, or to none.

**The attempt.** A router became a last resort while a sibling lay in a part of the network with more routers. The controller and the guard divided the traffic by the same function, and both sites above admitted all 90 Gbps.
Without the controller's part, it planned 4 Gbps for the router after the heal.

A model then tested that on processes, with the site's main destination on the small side. The network admitted 35 instead of 62 Gbps, and that pair nothing, beside its idle link.
By the code, the preferred sibling could also be `empty`. Losing a whole pair is no better than losing half of the others, so we undid it.

**What a fix needs.** Routers that announce only the destinations which they can reach. Weighing the sides by forecast traffic would be simpler, but a router has only its own safe plan, and the controller and the guard must reach the same verdict.

**Test.** `test_a_router_that_is_cut_off_with_another_site_leaves_the_traffic_to_its_sibling` is an expected failure. `test_a_router_that_is_cut_off_with_its_destination_keeps_its_traffic` fails with the attempt.
