# Reading noise recalled all loans

Found by a model that tested the running cluster.

**Symptom.** Constant traffic that fits fell from 205 to under 100 Gbps for five minutes.

**Cause.** The lender compared its load at the latest prices with shares that were divided at earlier ones. A difference of 2% made it retain every provisioned share.

**Fix.** It compares at the published prices, and only the traffic that static shares would carry. A slice that is short returns to its static routing and lends the rest. The fix and its cost are in [bounded-retention.md](../bounded-retention.md).

**Test.** `test_noisy_readings_of_a_lender_do_not_end_its_loans` in `tests/router/shares/test_lending.py`.
