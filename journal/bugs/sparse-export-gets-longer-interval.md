# A sparse export gets a longer interval

Found by a model that tested the running cluster and its commands.

- **Symptom:** A flow export of one to three pairs could get two to four times its interval.
- **Cause:** The most common step was several bins, and the other steps passed as jitter.
- **Fix and cost:** If all times lie on one finer grid and over a tenth of the steps are far from the common one, the
  grid is the interval. Of 5,765 generated files, 18 get another interval, against 47 before and 1 in 0.4.0. Those that
  were examined are also valid as staggered polls or as two routers of one site.
- **Test:** `tests/ops/formats/test_poll_times.py`, with an expected failure for alternating pairs.
