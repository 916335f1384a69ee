# BGP kept a lost plan on a drained link

- **Found by:** a model that read the announcer. A test against GoBGP confirmed it; it was not run on a whole cluster.
- **Symptom:** A router is empty or on its safe plan before its lease ends, as after the loss of its store, and gets no new plan. A drain succeeds, but its last plan stays announced over the drained link or router.
- **Cause:** The command does not wait for such a router, and so does not enforce the drain. The announcer applied only enforced drains to an old plan.
- **Fix:** It applies every drain to the policies of a router that reports no lease. Withdrawing them was rejected: a router is empty for a moment at each restart, and a late status could withdraw a new plan.
- **Test:** `test_the_plan_that_a_router_has_lost_avoids_every_drain`, `test_inherited_policies_of_an_empty_router_end_with_any_drain_that_they_cross`.
