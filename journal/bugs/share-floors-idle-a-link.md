# The floors of idle slices left a link idle

Found by a model that tested the running cluster.

**Symptom.** One busy slice of four got 92.6% of a link.

**Cause.** Each slice kept a tenth of its provisioned share, which together is up to twice the loss that the throughput promise allows.

**Fix.** The two promises conflict, so the floor is now 3%. Of the smallest provisioned share with 32 slices, that is under two units of a grant. The cost: a restarted router has 3% of its shares until its grants arrive, and so has an idle slice on a full link until its loan returns. A router of 0.4.0 still uses a tenth, and a newer owner's policer drops the difference if that was lent.

A slice still keeps a tenth wherever no claim needs it, since only there do the promises not conflict. The loan invariants have their own copy of the 3%.

**Test.** `test_the_floors_of_idle_slices_take_under_5_percent_of_a_link` in `tests/router/shares/test_lending.py`, and `test_an_idle_slice_keeps_a_tenth_of_its_share_unless_claims_need_it`.
