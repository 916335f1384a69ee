# A rarely active router replaced another

Found by a model that tested the running cluster and its commands.

- **Symptom:** A site's second router had rows only in the busiest hour. `import` gave a peak of 81 Gbps instead of 140.
- **Cause:** A regression of [the rule for repeated polls](named-router-is-added-to-itself.md), which ignored the routers' names.
- **Fix:** A repeat must have the same router's name, and no repeat in an adjacent poll.
- **Test:** `test_a_rarely_active_router_is_no_repeated_poll` in `tests/ops/formats/test_router_rows.py`, and the case `clients/second-router-is-read-as-retry`.
