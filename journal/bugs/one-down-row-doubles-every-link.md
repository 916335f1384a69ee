# One down row doubles every link

Found by a model that tested the running cluster and its commands.

- **Symptom:** One interface with status down doubled every other link.
- **Cause:** Symmetry was tested only after inactive rows were removed.
- **Fix and cost:** It is also tested on all rows.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
