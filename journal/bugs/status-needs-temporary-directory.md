# Status needs a temporary directory

Found by a model that tested the running cluster and its commands.

- **Symptom:** `status` and `show` failed on a full disk.
- **Cause:** Every poller created a directory for deployments that it might fetch.
- **Fix and cost:** The first fetch creates it. A copy that cannot be written counts as a failed fetch, which is an
  error only if most routers run that deployment.
- **Test:** `tests/ops/inspection/test_inspection.py`.
