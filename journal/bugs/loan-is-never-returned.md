# A loan was never returned

Found by a model that tested the running cluster.

**Symptom.** A lender's pair rose from 32 to 44 Gbps, inside its provisioned share, and stayed at 34. The lender also sent 3,000 Gbps over an unrelated link.

**Cause.** The deadband and all three checks of the lender were relative to total traffic.

**Fix.** The lender compares each arc's load with its share of that arc, and retains what it lacks until the next publication. The load is computed at the prices of the published bids, since later prices describe routes for which no shares were moved. A shortfall below 5% of the load plus 0.2% of the arc counts as noise and can remain. Recalls add refits under overload; see [bounded-retention.md](../bounded-retention.md).

**Test.** `test_a_loan_returns_whatever_the_lender_sends_on_other_links` in `tests/router/shares/test_lending.py`.
