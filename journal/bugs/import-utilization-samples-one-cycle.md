# Import utilization samples one cycle

Found by a model that tested the running cluster and its commands.

- **Symptom:** With over 25,000 pairs, `--utilization` scaled the cycle in the middle of the file and not the median.
- **Cause:** The number of sampled rows fell with the number of pairs.
- **Fix and cost:** Up to 101 rows are always solved, evenly spaced by total traffic. Each takes about a second at the
  size of `backbone`.
- **Test:** `tests/lab/test_scaling.py`.
