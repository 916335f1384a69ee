# A node's crash was not logged as JSON

**Found by** a model that tested the running cluster.

**Symptom.** `geltrun node` printed a plain traceback into its JSON log.

**Cause.** Only a supervisor's child logged the exception.

**Fix.** `run_node` logs it, for both forms.

**Test.** `test_crash_is_logged_as_json`.
