# Small input faults

Found by a model that tested the running cluster and its commands.

- **Symptom:** Fifteen small misreadings and refusals, which `tests/cases/inputs/small-input-faults/README.txt` lists. A
  table with one row per interface that lacked a reverse row got doubled capacities.
- **Cause:** Each had its own. The decimal comma was looked for in every column, a header was one line, symmetry had to
  be exact, and the command aligned a topology with its deployment where the API did not.
- **Fix and cost:** Each is read correctly, or refused if it is ambiguous (bins of two lengths, cumulative counters). A
  table of full-duplex circuits without IDs, two thirds of whose rows have an opposite row, now needs `--no-directed`.
- **Test:** `tests/ops/formats/test_misleading_files.py`, `test_poll_times.py` and `tests/te/offline/test_what_if.py`.
