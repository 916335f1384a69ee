# A plan on a wrong clock made `verify` report a lost plan

**Found by** a model that tested the fixes after 0.6.0.

**Symptom.** A minority of routers started an hour ahead, got a plan, and was corrected later. `verify` said that one had restarted with an old version, and `report` misread every later cycle.

**Cause.** Only a clock step before a process's first plan moved its earlier records. But a group without a time source installs plans on a wrong clock.
The controllers' estimates were read without any correction, so one for a later cycle held back all that followed.

**Fix.** A right node clock never steps back, so such a step moves the records since the start, or since the step that it reverses. The exception follows a timer delay
of that size, which shows a jump of the clock. A step forward can follow a stop, so it moves them only if they would otherwise precede the previous process.
The lease of a moved plan moves with it. Estimates for another cycle than their corrected time's are dropped.

**What remains.** The case still fails `fallback`, now by the true 1,190 s: the group carried traffic on its safe plans while its leases lasted, as [the design](../../docs/design/time.md#what-a-router-cannot-know) says.
A start that is behind by less than the outage lasted looks like a stop, and keeps its time.

**Tests.** `test_a_start_is_dated_by_a_correction_that_follows_its_first_plan`, `test_an_estimate_on_a_clock_that_is_ahead_delays_no_later_one` and `test_a_later_fault_of_a_clock_does_not_move_the_start`.
