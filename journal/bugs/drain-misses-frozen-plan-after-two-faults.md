# A drain ignores a frozen plan after two faults

**Found by.** A model that tested the running cluster. **Open**; no fix was attempted.

**How it shows.** All routers of a frozen slice are down during a drain, which predicts no loss. After their return, 84% of the traffic is delivered.
A dry run also passed once beside a paused controller and a router that had lost its disk.

**Cause.** By reading, the guard finds the slices without new plans only among the running routers, so this one recovers with new plans.
In the second case the router reports no expired plan, but the controller renews its own copy.

**Test.** `test_drain_is_checked_for_the_return_of_a_whole_frozen_slice` in `tests/ops/operations/test_guard.py` and the case of this name are expected failures.

**Fixed after 0.5.0:** see [one-rule-for-the-guard.md](../one-rule-for-the-guard.md).
