# A refitted allowance crashed a controller

**Found by.** The random fault schedules (mixed seed 71040706).

**How it showed.** A controller raised `ValueError` during a rollout.

**Cause.** A rollout took equal policies to mean allowances on equal arcs. A frozen or interim routing keeps its policies when its allowance is refitted.

**Fix.** The rollout compares allowances by arc.

**Cost.** None.

**Test.** `test_rollout_compares_allowances_of_equal_policies_on_different_arcs` in `tests/controller/test_last_routings.py`.
