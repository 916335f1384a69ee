# Import vary drops classes

Found by a model that tested the running cluster and its commands.

- **Symptom:** `import --vary` lost the classes, or wrote a scenario with repeated pairs.
- **Cause:** The mean matrix was built without them.
- **Fix and cost:** It is built from the series. No cost.
- **Test:** `tests/ops/formats/test_misleading_files.py`.
