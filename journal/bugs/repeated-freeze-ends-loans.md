# A repeated `freeze` ended a slice's loans

**Found by** a model that tested the running cluster (`operations/repeated-freeze-ends-loans`).

**Symptom.** A lender's freeze was repeated while the owner of the lent link was down. 70 s after that router's start, 88.6% of the traffic was delivered.

**Cause.** The owner found its [saved shares](restart-ends-loans-of-frozen-slice.md) by a checksum of the freeze's record, which a repeat changes. So it held the provisioned shares.

**Fix.** A freeze ID also names its slice. A repeat, which has the freeze's age in its version, keeps the slice's ID. A new freeze always replaces the slice's entry.

**Cost.** An owner that is down during both a new freeze and its repeat holds the shares of the slice's previous freeze, if it has any. The slice still gets what it retains and claims.

**Tests.** `test_a_freeze_that_is_repeated_while_an_owner_is_down_ends_no_loan`, and the one after it.
