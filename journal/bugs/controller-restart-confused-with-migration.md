# A controller's restart and its following of a migration were confused

**Found by** the comparison of past states with live polls.

**Symptom.** `events` listed a killed controller as paused, and then two kills that did not happen.

**Cause.** Both log `ControllerStarted`. The history assumed that only the first start after each commit follows a
migration.

**Fix.** The record says whether the process is new. Logs of earlier releases are read as before.

**Test.** `test_only_a_new_controller_process_is_a_restart`.
