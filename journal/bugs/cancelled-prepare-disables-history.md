# A cancelled migration made the logs unreadable

**Found by.** A model that tested the running cluster.

**Symptom.** After a cancelled `prepare` that added links, and then `circuit add`, every command that reads the logs exited with 2.

**Cause.** The readers merge all loaded deployments into one topology, and these two gave one index to different links.

**Fix.** They omit such a deployment if no router has committed it, since its links have carried no traffic.

That fix did not cover a migration that was committed before going back. [A numbering for the whole run](../run-numbering.md) has replaced it.

**Test.** `tests/ops/operations/test_cancelled_migration.py`.
