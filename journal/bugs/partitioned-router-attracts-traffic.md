# A router on the small side of a partition kept attracting its site's traffic

**Found by** a model that read the rule for routers in service, and shown in a simulation.

**How it showed.** One of a site's two routers was cut off together with one other site. It kept half of the site's traffic, and dropped it: the site admitted 45 of 90 Gbps for as long as the cut lasted. With two of three routers on that side it admitted 30.
Routers that are cut off without any other site were never affected.

**Cause.** A router was in service if it had a live link to any other site.

**Fix.** A router is only a last resort while a sibling that is not drained lies in a part of the network with more routers. The controller divides its estimate by the same function, and so does the guard.
Without that, the controller planned 4 Gbps for the router after the heal, and the site admitted 72 of 80 Gbps for over 14 s.

- A rule by majority was rejected on paper. After an outage of most routers, each survivor with a failed sibling would become a last resort, and share its traffic with any sibling that is starting.
- The link state of failed routers is stale, so a large group of them can look like the larger side. The survivor is then a last resort, and still gets the traffic.

**Cost.** The site's traffic to the sites on the small side is then all lost, instead of half of it. Ingress does not divide by destination.

**Test.** `test_a_router_that_is_cut_off_with_another_site_leaves_the_traffic_to_its_sibling` and `test_a_prediction_in_a_partition_gives_a_sites_traffic_to_its_larger_side`. It has not run on processes.
