# Api accepts invalid input

Found by a model that tested the running cluster and its commands.

- **Symptom:** `down_links="10"` failed links 1 and 0. An unknown `share_mode` and `worker_count=0` raised a plain
  `ValueError`.
- **Cause:** A string was iterated as a collection, and the other values were not checked.
- **Fix and cost:** A string is one link, group or kind, and the others raise `InputError`. No cost.
- **Test:** `tests/te/offline/test_what_if.py`.
