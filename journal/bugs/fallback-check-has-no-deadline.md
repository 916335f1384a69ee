# A clock step or a restore removed the fallback's deadline

**Found by** a model that read the changed checks.

**Symptom.** A router that admitted nothing could end its lease at any time, if its clock stepped later. A restored
router could stay without policies for good.

**Cause.** Both exemptions had no bound.

**Fix.** A step excuses only its own size and direction, and only before a restarted router's first plan or during the
state itself. A restored store has the deadline of a lost one.

**Test.** `test_a_later_clock_step_excuses_no_more_than_its_size` and
`test_a_restored_router_is_empty_for_at_most_a_lease`.
