# An iterator of slices committed every slice

**Found by** a model that tested 0.6.0.

**How it showed.** `run_migration_step(..., slices=map(int, ["0"]))` committed all slices, and logged `--slice 0`.

**Cause.** Formatting the command consumed the iterator, and an empty list meant all slices. `kinds`, `candidates` and `down_links` were read twice too.

**Fix.** Each iterable argument is read once. An empty `slices` is refused; the default is `None`.

**Test.** `test_api_reads_an_iterator_once` in `tests/ops/operations/test_automation.py`.
