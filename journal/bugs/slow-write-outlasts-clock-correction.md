# A slow write installed a plan from a time that was already corrected

**Found by.** The random fault schedules (mixed seed 81110610).

**How it showed.** A router with the right time accepted a plan whose lease lasted over a year.

**Cause.** The write began on a clock that was ahead. The router checks its lease after a correction, but the write finished later.

**Fix.** It checks the lease again after the write. If that is too long, it refuses the plan and is in quarantine, because its store holds no other.

**Test.** `test_plan_from_before_a_backward_clock_step_during_its_write_is_refused` in `tests/router/test_core.py`.
