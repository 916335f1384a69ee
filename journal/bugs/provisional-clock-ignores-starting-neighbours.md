# A router kept a wrong clock beside a neighbour that was still starting

**Found by** the full test run, in `test_no_order_of_starts_leaves_a_minority_of_wrong_clocks_in_force` and `test_the_first_region_to_start_after_a_blackout_does_not_decide_the_time`. No release had it.

**Cause.** To save messages, a running router sent no request to a starting neighbour whose bundle was down. But a router with a wrong, provisional clock gets that neighbour's vote only from a response, while the neighbour may not end its start until their clocks agree.

**Fix.** Only a router with a confirmed clock omits those requests.

**Tests.** Those two. They had been run before the change, and not after it.
