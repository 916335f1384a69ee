# A freeze beside a stopped router loses traffic that it did not predict

**Found by** the [random sequences of commands](../command-sequences.md), seeds 548 and 710.

**How it showed.** A router of a site had stopped, and its sibling carried all of the site's traffic. `freeze` printed `Predicted loss: none`, and the slice then lost 1.8% and 4.2%
of all traffic for as long as it stayed frozen.

**Cause.** The controller keeps the last routing of each router, also of one whose allowance it has since revoked and given to the others. In a freeze, `LastRoutings` fitted all of
them into the slice's share. So it reduced the running routers toward their safe allowances, to make room for a router that gets no plan.

**Fix.** A router that the controller excludes from its plans does not count in that fit. The others shrink only once it returns. The reservations, which keep the slice within its
share, are unchanged.

**Test.** `test_freeze_leaves_the_allowance_of_a_stopped_router_with_its_sibling`, which also requires that the router carries its part again after its return.
