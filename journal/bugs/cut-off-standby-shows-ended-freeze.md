# A cut-off standby kept a slice frozen in `status`

**Found by** a model that tested the running cluster.

**Symptom.** 45 s after `unfreeze`, `status` showed the slice as frozen while its leader planned.

**Cause.** The poll added every controller instance's flag to the routers' records.

**Fix.** A flag counts only if no responding router has a record for that slice.

**Tests.** `test_the_routers_record_of_a_freeze_overrides_a_cut_off_standby`, and `tests/cases/clients/cut-off-standby-shows-ended-freeze`.
