# Provision imports the working directory

Found by a model that tested the running cluster and its commands.

- **Symptom:** `provision` executed `./signal.py`, and failed.
- **Cause:** loky starts its workers and its resource tracker with `python -m` or `-c`, which put the working directory
  first in `sys.path`. The workers of other commands had the same fault.
- **Fix and cost:** `PYTHONSAFEPATH` is set while they start. It has no cost.
- **Test:** `tests/te/provision/test_reproducible.py`.
