# A frozen controller reported "not frozen" just after a start

**Found by.** An [audit](../audit-of-dynamic-shares.md).

**How it showed.** A status read just after a migration's commit showed a frozen slice as not frozen.

**Cause.** A new core knows of no freeze until a router's status arrives.

**Fix.** The service answers from the previous core until then. A new process holds the call, for at most 1.5 s after its start. One that reaches no router for longer cannot know of a freeze, and sends no plan.

**Cost.** That delay.

**Test.** `test_new_core_does_not_report_a_frozen_slice_as_unfrozen` in `tests/controller/test_last_routings.py`.
