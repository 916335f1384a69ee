# A switched-off site's BGP policies crossed a drained link

**Found.** A model that tested the running cluster noted it by reading, and a case with GoBGP confirmed it.

**Cause.** `drain` and `circuit` skip a drained site that is switched off. That router gets no plan, and only plans changed the policies.

**Fix.** The announcer applies complete drains to the plans that it holds, as the router does on its return. It does not know the paths of
policies that it has inherited, as after a commit, so it withdraws those of such a site.

**Cost.** After a controller's restart, a returning site has no policies until its next plan. A controller whose routers are all switched off
hears of the drain only when one returns.

**Test.** `test_enforced_drain_applies_to_a_router_without_a_new_plan` and the test after it in `tests/protocols/bgp/test_announcer.py`.
