# Upgrades omitted a failed bundle

Found by a model that tested the commands.

- **Symptom:** `plan --fail-link --upgrades` proposed nothing when the failed link was the only one of its bundle.
- **Cause:** A bundle without capacity is never full.
- **Fix and cost:** Such bundles are candidates too, except at a `--fail-site`. Each costs one more solve. Two failed bundles
  in series are not tried together.
- **Test:** `tests/te/offline/test_what_if.py`.
