# Srlg list is garbled

Found by a model that tested the running cluster and its commands.

- **Symptom:** The groups `[3, 7]` became `[3` and `7]`.
- **Cause:** A list was converted with `str`.
- **Fix and cost:** Its items are joined with semicolons. No cost.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
