# A power loss emptied the inventory

**Found by** a model that tested the running cluster. Two others found the same for `run.json` and `faults.json` after `configure`.

**Symptom.** After a power loss `inventory.json` had 0 bytes, and the router exited with status 2 instead of resuming its plan.

**Cause.** `write_json` renamed its temporary file without an fsync. `slices.csv` was not synced either, nor was the entry of a new directory.

**Fix.** `write_json` uses `replace_file`, `slices.csv` is staged with the other inputs, and staging syncs the directories that it creates.
Only the files about running processes stay volatile. **Cost:** two fsyncs per file.

**Test.** `tests/storage/test_files.py`.

The case for `configure` is `operations/power-loss-empties-configured-files`.
