# Upgrade adds reverse capacity

Found by a model that tested the running cluster and its commands.

- **Symptom:** An upgrade of a circuit of 100 and 10 Gbps gained 100 Gbps in its small direction.
- **Cause:** The larger capacity was added both ways.
- **Fix and cost:** Each direction gets its own. No cost.
- **Test:** `tests/te/offline/test_plan_against_highs.py`, which compares with HiGHS on random networks.
