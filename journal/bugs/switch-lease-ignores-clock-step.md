# A switch's lease ignored a correction of the node clock

**Found by.** A model that reviewed the code of 0.6.0.

**How it showed.** By reading: after a forward step, the switch expired its policies that much late.

**Cause.** The timer was rewritten only if the expiry on the node clock differed.

**Fix.** Expiries are compared on the monotonic clock.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_step_of_the_node_clock_moves_the_timer_of_the_lease`.
