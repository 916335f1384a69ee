# Polls with unrecognized times were summed

Found by a model that tested the commands.

- **Symptom:** Eight polls of 10 Gbps became one of 80 Gbps.
- **Cause:** `2026010514` was read as Unix seconds. Under an unknown header, month names and fractions did not look like times.
- **Fix and cost:** Both are refused, like other unsupported times. A file of Unix times after 2033 is refused only if
  every time is also a valid compact date. A column of other values, such as a poll's number, is still summed with a warning,
  because it cannot be told from a router's number.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
