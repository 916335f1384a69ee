# A read error counted as a configuration error

**Found by** a model that tested the running cluster.

**Symptom.** After `EIO` at its start a node exited with 2, which the units do not retry.

**Cause.** Reading a file turns each `OSError` into an `InputError`, on which callers rely to replace damaged
files.

**Fix.** The exit status now follows the error's cause, and is 3 for a fault of the machine. It is also 3 for
a data directory that cannot be used, and for any error of a node that has loaded.

**Test.** `test_read_error_is_no_bad_input`, and `test_unmounted_data_directory_is_no_bad_input`.
