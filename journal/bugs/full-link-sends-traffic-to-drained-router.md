# A full link sent traffic to a drained router

Found by a model that tested 0.6.0.

- **Symptom:** Interactive traffic filled the link to a drained router's sibling, and plans then sent over 80 Gbps of lower classes to the drained router. It also explains the drain that lapsed after a takeover in 0.6.0's tests.
- **Cause:** A search on prices gives an arc without budget an infinite weight, like a dead arc. The sibling then counted as unreachable, and the drained router as the last resort. A share of 0 had the same effect.
- **Fix and cost:** `PathFinder` keeps such a path only if the search on all live arcs ends at a drained router too. The solve for soft ceilings no longer takes a budget of 0 for a dead arc. `te/plan_check.py` refuses a plan that breaks a drain, by a search of its own. No cost without a drain.
- **Test:** `tests/te/test_drained_egress.py`.
