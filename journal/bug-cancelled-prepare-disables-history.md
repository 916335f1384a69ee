# A cancelled migration made the logs unreadable

**Found by.** A model that tested the running cluster.

**Symptom.** After a cancelled `prepare` that added links, and then `circuit add`, every command that reads the logs exited with 2.

**Cause.** The readers merge all loaded deployments into one topology, and these two gave one index to different links.

**Fix.** They omit such a deployment if no router has committed it, since its links have carried no traffic.

**Still open.** The same error follows if the first migration was committed before going back. Omitting that deployment would replay its plans on the wrong links.
Every record's link and arc indexes would have to be translated, which was not attempted.

**Test.** `tests/ops/operations/test_cancelled_migration.py`. The expected failure is `test_deployments_are_evaluated_together_after_a_committed_link_index_is_reused`.
