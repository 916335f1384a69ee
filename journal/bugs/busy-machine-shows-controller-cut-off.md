# A busy machine's controller was shown as cut off

**Found by** a model that ran the tests on loaded cores.

**Symptom.** `test_a_paused_replayer_and_a_migration_are_no_controller_faults` failed now and then with a
`controller_partition`, and in four of four runs beside busy loops.

**Cause.** A probe had a quarter of a cycle, 0.375 s in that test. One cycle without a reply, or without a record,
sufficed for a fault.

**Fix.** A probe has 10 s, and a late reply counts in the next cycle. Routers that logged a lack of CPU at that time
explain their silence. Cycles count only if they last over 3 s together.

**Cost.** With cycles of 3 s or less, an unscheduled partition of up to 3 s is not in the history, so its cycles are
judged.

**Test.** `test_a_reply_that_is_too_late_for_its_cycle_counts_in_the_next`,
`test_a_controller_beside_starved_routers_is_not_cut_off` and
`test_a_delay_of_a_few_short_cycles_is_no_fault`.
