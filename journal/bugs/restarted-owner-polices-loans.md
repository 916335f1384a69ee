# A restarted owner polices borrowed traffic (open)

Found by an audit of the loans.

**Symptom.** From an owner's start until its reset has reached a borrower, its policers drop the borrowed part of that traffic. That is one flooding delay.
The borrower then stops using the loan until the owner grants it again, within a second.

**Cause.** The owner does not know its earlier grants.

**Options,** both rejected on paper:

| Option | Why not |
| --- | --- |
| Pass up to the whole arc for every slice until all have acknowledged a recall | The policers would sum to more than the arc, so a faulty slice could overload it. |
| Store each grant before it is sent | Every transfer would wait for two more writes, and a full or slow disk would delay recalls. It saves a fraction of a second after a restart that has itself stopped all traffic on those arcs. |

**Test.** The expected failure `test_a_restarted_owner_passes_a_loan_until_the_borrower_has_heard_of_the_restart`.
