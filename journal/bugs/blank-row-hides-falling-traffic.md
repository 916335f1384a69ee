# Blank row hides falling traffic

Found by a model that tested the running cluster and its commands.

- **Symptom:** A pair stayed at 90 Gbps for a day with a mean of 50, while its idle router's rates were blank.
- **Cause:** The pair's sum was interpolated, not the blank row, over any length.
- **Fix and cost:** `blank_rates.py` identifies a row's router by its ignored columns, or by its position if the order
  is stable, and interpolates that router's rates. Without either, the sum is interpolated for two polls at most. An
  import needs about 12 more bytes per row.
- **Test:** `tests/ops/formats/test_poll_times.py`.
