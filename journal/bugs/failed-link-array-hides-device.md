# An array of failed links made a device unreadable

- **Found by:** a model that tested drivers on the running cluster.
- **Symptom:** A driver passed a numpy array to `set_failed_links`. `status` listed its device as unreadable, with numpy's error.
- **Cause:** The adapter tested the collection's truth value.
- **Fix:** It converts the argument to a set of integers.
- **Test:** `test_failed_links_may_be_an_array`; `devices/failed-link-array-hides-device`.
