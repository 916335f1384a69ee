# An assumed even division throttled a site's busy router

**Found by** a model that read the fix for [a starting controller](starting-controller-starves-returned-sibling.md). A simulation then showed the same with a controller that runs. **Shortened, and open.**

**How it showed.** A site's routers had 80 and 0 Gbps, on a link of 100. After the idle one's return, or a controller's start just after its restart, the site admitted 47 Gbps for 19 to 22 s. With 70 and 10 Gbps it admitted 58.

**Cause.** At a return, the controller divides the site's estimate evenly, and discards the reads that span the move. If the traffic does not move, no reading has a step, so no router reported anything.

**Fix.** A router with siblings checks each plan whose rate limits change by 20% in total. If its short readings differ from them by as much 4.5 s later, it reports all pairs. The loss now lasts 4 to 5 s.

- The controller takes such a report only while its estimate of that router is an assumption, and differs by 20%. A router cannot tell a wrong estimate from an overload, in which one noisy reading would replace a good estimate.
- Readings from cached counters are not checked. They can predate a real move, and would undo a right division.
- Restoring the division from before the outage was rejected on paper. A controller that has started since does not know it, nor one whose site has always had the router drained.

**Still open.** The first 5 s, and all 20 s with cached counters. No router knows beforehand how much traffic a return attracts.

**Test.** `test_the_readings_correct_an_even_division_that_the_traffic_does_not_follow` and `test_cached_readings_do_not_undo_the_division_for_a_returned_router`. `test_the_return_of_an_idle_router_throttles_no_sibling` is an expected failure.
