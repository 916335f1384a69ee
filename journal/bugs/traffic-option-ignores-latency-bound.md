# Traffic option ignores latency bound

Found by a model that tested the running cluster and its commands.

- **Symptom:** `plan SCENARIO --traffic FILE` used the default latency bound.
- **Cause:** `scenario.toml` was read only for the scenario's own traffic.
- **Fix and cost:** Its `[classes]` table is always read. No cost.
- **Test:** `tests/te/offline/test_what_if.py`.
