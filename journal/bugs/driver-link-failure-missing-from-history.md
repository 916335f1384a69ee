# Short link failures were missing from the history

**Found by** a model that tested the running cluster.

**Symptom.** With cycles of 300 s, `events` and past states omitted a failure of 9 s.

**Cause.** Both ends of an unscheduled failure were rounded inward to a fiftieth of a cycle, so that a partition's links
fail together.

**Fix.** Only times within 1 s of each other are merged, and a single failure keeps its logged times. Between emulated
routers, a loss of under 1 s (or a fiftieth of a cycle) is still taken for a reconnection.

**Test.** `test_a_drivers_link_failure_has_its_logged_times`.
