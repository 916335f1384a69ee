# An interim plan had the lease of the next cycle

**Found by.** The random fault schedules (mixed seed 93001602).

**How it showed.** A router accepted a plan of cycle 3 at 0.1 s before that cycle began.

**Cause.** An interim plan takes its cycle from the controller's clock, less one clock error. That clock was 1.5 s ahead, which a controller tolerates if its routers are within 2 s of it.

**Fix.** The controller first subtracts its lead over its routers' clocks.

**Cost.** In up to 2 s more at a cycle's start, an interim plan has the previous cycle's lease.

**Test.** `test_a_controller_that_is_ahead_of_its_routers_sends_no_interim_plan_of_the_next_cycle` in `tests/router/test_clocks.py`.
