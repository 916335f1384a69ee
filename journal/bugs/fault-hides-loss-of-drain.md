# A fault or a freeze hid the loss of a drain

**Found.** A model that tested the running cluster drained a site's last link while its router restarted, a link while a controller
restarted, and a site that a frozen slice crossed. Each command predicted under 1% and exited with 0. They then lost 33%, 4% and 26% for
good.

**Cause.** The guard compared only with the cluster as it was. A site that is down has nothing to lose, safe plans carry little anyway, and
frozen plans keep crossing a drained site.

**Fix.** Every reduction is also checked on the recovered cluster: all routers run, all controllers plan, and all links are up. A silent
router counts with its forecast. A failed link between responding routers stays down if the command itself removes it, so that draining a
failed link needs no `--force`.

My first version also refused to retire the circuits of a drained site that is switched off, which is how a site is recabled. For a migration
such a site now stays off.

**Cost.** A second prediction while there is a fault or a freeze. Draining the last link of a site that is switched off now needs `--force`, and so does
draining a dead site whose transit is needed. States in which only some faults have ended are not checked.

**Test.** `test_last_link_of_a_restarting_router_is_not_drained` and the three tests after it in `tests/ops/operations/test_guard.py`.

The three cases are `operations/drain-during-router-restart-cuts-site`, `operations/drain-during-controller-restart-loses-traffic` and
`operations/frozen-site-drain-skips-loss-limit`.
