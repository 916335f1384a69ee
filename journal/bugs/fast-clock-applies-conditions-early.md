# A router that started on a fast clock kept later traffic and link signals

**Found by.** A model that [read the code](../testing/classes-and-standbys-under-faults.md).

**How it showed.** The emulated data plane applied conditions that were up to half a cycle ahead, and kept them after its clock was corrected.

**Cause.** It kept only the conditions in force, and ignored earlier ones as repetitions.

**Fix.** It keeps the last eight, and schedules them again when the clock steps back before the current ones.

**Cost.** None.

**Test.** `test_conditions_that_a_fast_clock_applied_are_undone_by_its_correction` in `tests/router/test_service.py`.
