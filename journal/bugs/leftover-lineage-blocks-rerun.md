# A leftover lineage file blocked a rerun

**Found by** a model that tested the running cluster, after an earlier fix had caused it.

**Symptom.** After a run with a lost disk, the second rerun in its directory was refused.

**Cause.** The names of a run's files lacked the store's lineage file, so its directory remained.

**Fix.** The name is listed.

**Test.** `test_a_run_as_processes_is_replaced_whole`.
