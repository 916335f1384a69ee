# Short timeouts were missing from the history and the replay

**Found by** a model that audited the verdicts.

**Symptom.** A region that only one side had cut off counted against the shares for up to 3 s. A cut of under 1 s was in
no past state. And a controller whose acknowledgments timed out on starved routers was shown as cut off.

**Cause.** Minimum durations kept reconnections from counting as failures, and dropped real timeouts with them. A
partition was inferred from the controller's log alone.

**Fix.** The replay takes a link as dead from one end's timeout on, and the baselines keep it. A timeout at both ends is
a failure of any length. A cycle in which a router accepted a plan has no partition.

**Test.** `test_traffic_holds_no_share_beyond_a_neighbour_that_timed_it_out`,
`test_a_short_cut_between_emulated_routers_is_in_the_history` and `test_a_controller_whose_plans_arrive_is_not_cut_off`.
