# Lists of shared-risk groups were misread

Found by a model that tested the commands.

- **Symptom:** `[10, 20]` gave the groups `[10` and `20]`, and two lines of one cell gave one group. A sweep then missed the shared risk.
- **Cause:** Brackets stayed in the names, and line breaks became spaces before the cell was split.
- **Fix and cost:** A line break separates groups. The importer removes a list's brackets and quotes.
  A scenario's `links.csv` keeps them, because its stored events may name such groups.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
