# `plan` predicted less traffic than controllers carry

**Partly reversed** by [one limit on priorities](../one-limit-on-priorities.md): `plan` no longer keeps every floor and bound.

Found by a model that tested the running cluster and its commands.

- **Symptom:** On a line of two overloaded links, `plan` carried 180 Gbps where a controller carries 196. At five times its load,
  `backbone` was 14.3% below its upper bound. It is now 2.1% below.
- **Cause:** Controllers [limit the cost](protected-fraction-loses-throughput.md) of protected parts and floors, and `plan` did not.
- **Fix:** Without classes, the first-order solve applies the controllers' limit for protected parts. The exact program finds the maximum flow and the
  cost of the floors alone, and then maximizes its priorities subject to the resulting minimum of carried traffic.
- **Rejected, by reasoning:** A convex combination of two exact solutions, as in a controller, can leave capacity unused.
- **Cost:** Up to three more exact programs in a slice that loses over 2%. `backbone` at 1.5, 2 and 5 times its load took 16, 7 and 6 s,
  against 16, 6 and 6 s (one run each).
- **Undone:** Limiting the floors' cost to 3.5% as well broke `test_plan_gives_a_large_demand_its_floor_behind_short_pairs`, so `plan` keeps every floor.
- **Open:** With classes, the same constraint would drop `default` traffic for `bulk` before any floor. So there `plan` keeps
  floors and latency bounds that a controller gives up.
- **Test:** `test_a_long_pair_costs_as_much_as_under_a_controller` in `tests/te/offline/test_plan_against_highs.py`, and the tests after it.
