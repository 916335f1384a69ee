# Two excuses of `verify` applied beyond their reasons

**Found by** a model that read the changed checks of 0.6.0.

**Symptom.** After one recorded clock offset, an overload of up to 3 s after any failure of the run was `not_exercised`, also days later.
And a router that silently replaced its store by an empty one passed `durability`.

**Cause.** The first was one flag per run. The second excused every start with version 0 in another file, although only a clock before cycle 0 makes a router take an empty disk for its store.

**Fix.** The wide allowance applies within a cycle and a minute of a recorded offset. The empty store is excused only on such a clock.

**What remains.** The 0.25 s that routers leave uncorrected. No record dates the failure and the repair on one clock, except the measurements of the link's own router. Those have no allowance,
so they decide wherever traffic really overloads the link.

**Tests.** `test_a_clock_offset_excuses_only_the_repairs_near_it`, `test_a_measured_overload_needs_no_allowance_for_clock_skew` and `test_a_new_store_on_a_right_clock_must_not_pass_for_the_old_one`.
