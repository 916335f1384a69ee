# A retirement cut off a small site of a frozen slice

**Found.** A model that tested the running cluster replaced the only circuit of a site with under 1% of the traffic. The frozen plan
had no path over the new one.

**Cause.** The check of connectivity searched the topology for every router.

**Fix.** For a router without new plans, a pair with traffic is connected only by a live path of its frozen or safe plan.

**Cost.** Beside a frozen slice or a dead controller, more drains need `--force`.

**Test.** `test_frozen_router_is_connected_only_by_its_own_paths` in `tests/ops/operations/test_guard.py`.
