# A running router stopped counting its traffic

**Found by** a model that tested the running cluster.

**Symptom.** With constant traffic and no fault, 5 of 8 routers' admitted counters lacked 6 to 21 s, and `GeltrunInteractiveDrops` fired.

**Cause.** The counters stop after 3 s without a renewal, to model a pause. Policies that arrived between the renewal's deadline and its callback replaced that deadline by a later one.

**Fix.** `set_policies` only advances the deadline.

**Tests.** `test_policies_that_arrive_as_a_renewal_is_due_do_not_cancel_it`, and `tests/cases/clients/healthy-router-stops-counting`.
