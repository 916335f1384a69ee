# `freeze` was confirmed although the controller went on planning

**Found.** A model that tested the running cluster cut a controller and two of its three routers off from the operator.

**Cause.** The command required only that one router of the slice responded.

**Fix.** It waits until the leader reports the change. If none responds, each router of the slice must respond or have a link up to one
that does. A majority is not enough, since a controller also leads a minority that is disconnected from the rest.

**Cost.** With the controller and one of its routers both down, the command is recorded but exits with status 3.

**Test.** `test_freeze_is_confirmed_by_the_controller_or_by_all_of_its_routers` in `tests/ops/operations/test_drain.py`.
