# A restored log turned four healthy cycles into an outage

**Found by** a model that tested the fixes after 0.6.0.

**Symptom.** A controller's machine was restored with its logs. `events` listed it as killed from the backup on, and `verify` excluded those cycles.

**Cause.** An outage was dated by the node's own last record, although other logs showed it running later.

**Fix.** A controller ran until its routers last accepted a plan that no controller logged. A router ran until the last acknowledgment of a plan that its log lacks;
that rule had applied only before a log's first start. The outage can still begin up to a cycle early.

**Test.** `test_a_restored_machine_ran_until_the_last_plan_in_another_log`.
