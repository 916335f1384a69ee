# Digit groups read as decimals

Found by a model that tested the running cluster and its commands.

- **Symptom:** `100.000` Mbps was 0.1 Gbps in a file whose only decimal commas were in an ignored column.
- **Cause:** The search for decimal commas skipped ignored columns, since `101,102` there can be a list.
- **Fix and cost:** A comma there now decides only the numbers that can be digit groups: `100.000` is refused and
  `1.200.000` is read, as in 0.4.0. `2.5` stays valid. A file with semicolons and commas is scanned once more.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
