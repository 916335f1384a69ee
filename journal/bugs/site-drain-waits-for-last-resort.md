# `drain --site` waited for traffic that the site may keep

**Found by** a test of the fixes for drained routers.

**How it showed.** A drained router was the only way to its siblings. `drain --site` timed out, and blamed a controller.

**Cause.** A headend reports one set of routers whose drain is incomplete. It includes a drained router at which a path ends, as `drain --router` needs. `drain --site` waited for the same set, although a drained site keeps its own traffic.

**Fix.** The headend also reports which of those get only their own site's traffic (`local_routers`), and `drain --site` does not wait for them. A router of 0.6.0 reports none, so the command waits as before.

**Rejected:** leaving such a router out of the set once its whole site is drained, as the former expected failure asked. `drain --router` would then succeed while traffic ends there.

**Test.** `test_the_drain_of_a_site_completes_while_its_drained_router_is_the_last_resort`, now on the real cores and the command's wait. It also requires that `drain --router` keeps waiting, and `drain --site` too while a frozen plan crosses the router.
