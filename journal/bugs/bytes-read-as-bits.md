# Bytes read as bits

Found by a model that tested the running cluster and its commands.

- **Symptom:** `MB/Sec`, and `1.25 G` in a column of bytes, gave an eighth of the rate.
- **Cause:** The pattern for bytes knew fewer spellings than that for bits, and a bare prefix always meant bits.
- **Fix and cost:** Both use one pattern, and a prefix applies to the stated unit. No cost.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
