# One controller's Gets stopped another slice's telemetry

**Found by** a model that tested the running cluster.

**Symptom.** With `--gnmi-reads`, a controller kept 60 valid Gets open on each router. Another slice's reads timed out, and it fell back.

**Cause.** A small Get never yields, so all ready Gets ran before the other caller's, and none ever waited for its lock. Without
certificates, all callers also shared one lock.

**Fix.** The lock belongs to the authenticated caller, whose next Get waits for as long as its last one computed.
Only yielding once per Get failed the case: another call needs many iterations of the event loop, and each then contained a Get.

**Tests.** `test_a_get_waits_for_one_of_another_callers_and_not_for_all`, and `tests/cases/clients/foreign-gets-stop-gnmi-reads`.
