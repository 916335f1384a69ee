# A fallback sent traffic back to a drained router

Found by a model that tested the running cluster.

- **Symptom:** A slice fell back after a confirmed router drain, and 46 of 60 Gbps ended at the drained router, although the link to its sibling had room.
- **Cause:** A router without a plan closed only the arcs out of drained routers.
- **Fix and cost:** It also closes those into a drained router, except where a policy has no live path with an allowance to a sibling. Traffic that does not fit the safe allowance of the remaining paths is dropped, since a drain wins over throughput: 1.3% in one test network, as much as if the router had stopped. The check of a command and the BGP announcer use the same rule, and `verify` fails if a policy of a safe plan sends to both routers.
- **Test:** `test_a_safe_plan_ends_at_a_drained_router_only_as_the_last_resort` in `tests/te/test_drained_egress.py`.
