# An export without its odd bins got twice its interval

It was a known issue. Rows every 600 s were read as polls of 600 s, also if they were bins of 300 s.

## Cause

The two files are equal, so no rule can tell them apart.

## Fix

Without a router column, 600 s needs `--traffic-interval`. In theory every regular file is ambiguous, but refusing all files of 60 s, 15 minutes or an hour would break far more users than it helps. Those get a warning that names the option.

## Test

`test_an_export_without_odd_bins_keeps_its_interval`, and `test_an_interval_that_other_files_give_too_names_the_option` in `tests/ops/formats/test_inventory_exports.py`.
