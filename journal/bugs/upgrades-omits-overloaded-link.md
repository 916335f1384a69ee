# Upgrades omits overloaded link

Found by a model that tested the running cluster and its commands.

- **Symptom:** `--upgrades` found nothing while a small site lost a third of its traffic.
- **Cause:** Gains below 0.01% of all traffic counted as noise.
- **Fix and cost:** Between exact routings every gain counts. Otherwise a smaller gain counts for the demands over an
  overloaded cut that contains the bundle.
- **Test:** `tests/te/offline/test_plan_against_highs.py`, which compares with HiGHS on random networks.
