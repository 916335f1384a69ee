# Plan leaves long backup link idle

Found by a model that tested the running cluster and its commands.

- **Symptom:** `plan` dropped traffic beside an idle link of very high latency.
- **Cause:** The link's latency cost exceeded the value of its traffic.
- **Fix and cost:** The cost of latency is scaled down until no link's exceeds a tenth of that value, and the exact
  program uses latency only to break ties.
- **Test:** `tests/te/offline/test_plan_against_highs.py`, which compares with HiGHS on random networks.
