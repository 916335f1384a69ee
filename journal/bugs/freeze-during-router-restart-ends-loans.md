# A freeze during a router's restart ended a loan

Found by a model that tested 0.6.0.

**Symptom.** The borrower lost 11% of all traffic until `unfreeze`.

**Cause.** An owner holds the share that a slice has when it learns of the freeze. At its start that is the provisioned share. `freeze` skipped the guard, which did not know that rule either.

**Fix.** For a new freeze, the model holds the provisioned share on the arcs of each silent router, so the command is refused if that loses traffic.
Our first version counted only routers whose links were down, and the case still failed: 1 s after the stop they were not. See [the check of every freeze](../checking-every-freeze.md).

**Test.** `test_freeze_of_a_lender_is_refused_while_the_owner_of_its_loan_is_down`, and the case `operations/freeze-during-router-restart-ends-loans`.
