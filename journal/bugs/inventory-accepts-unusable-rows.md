# `configure` accepted inventory rows that cannot work

**Found by.** A model that tested the operator's tools.

**How it showed.** It accepted the host `0.0.0.0`, the data directories `deployment` and `logs`, and two nodes that shared a directory through `..`.

**Cause.** It checked only the syntax of a host, and compared directories as they were written.

**Fix.** It refuses unspecified addresses and those directories, and compares normalized paths. Symbolic links on other machines stay unknown.

**Test.** `test_inventory_errors_name_the_row_and_value`.
