# A frozen router returned to paths over a drained link

Found by a model that tested the running cluster and its commands.

- **Symptom:** A site of a frozen slice was switched off while its first circuit was drained. The drain predicted no loss, and 80% was delivered
  once the router was back.
- **Cause:** The drain predicted the absent router with its safe plan, but the frozen controller renewed its old paths without checking for drained links.
- **Fix:** The controller replaces an expired plan if all paths of a pair cross drained links, as for [routers on their safe plans](freeze-revives-plan-over-drained-link.md).
  Such a router's paths therefore change during a freeze.
- **Test:** `test_expired_plan_is_replaced_if_all_paths_of_a_pair_are_drained`, and the case `operations/frozen-router-returns-to-drained-link`.
