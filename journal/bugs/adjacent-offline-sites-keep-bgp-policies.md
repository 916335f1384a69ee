# Adjacent switched-off sites kept their BGP policies

**Found.** A model that tested the running cluster stopped two adjacent drained routers together, and retired a circuit that their policies crossed.

**Cause.** [The earlier fix](switched-off-site-keeps-bgp-policies.md) required every link of such a site to be down. No router reports the link between the two.

**Fix.** A drained site is offline unless links that are up connect it to an undrained site. If all sites are drained, none is.

**Test.** `test_inherited_policies_of_adjacent_drained_sites_end_once_both_are_cut_off`.
