# Lowest peak misses small link

Found by a model that tested the running cluster and its commands.

- **Symptom:** `--lowest-peak` and `import --utilization` reported 78% for a network with a small link at 130%.
- **Cause:** The result was only a lower bound, from prices whose tolerance is relative to all traffic.
- **Fix and cost:** The iteration ends only with a routing that carries every demand within 0.02% of the bound.
  `solver/refinement.py` finds it, or the exact prices of a higher bound. Where that program is too large, the tolerance
  grows fivefold until it fits.
- **Test:** `tests/te/offline/test_plan_against_highs.py`, which compares with HiGHS on random networks.
