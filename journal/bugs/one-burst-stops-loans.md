# One burst stopped a slice's loans

Found by a model that tested the running cluster.

**Symptom.** After one burst from 2 to 9 Gbps, a link carried 45 of 92 Gbps for over 20 minutes.

**Cause.** The burst exceeded half of the slice's own peak, so the slice counted as volatile and retained every provisioned share. A borrower with one dip could likewise stop claiming.

**Fix.** A volatile slice retains only its earlier load, only while its falls repeat, and claims its sustained load. The fix and its cost are in [bounded-retention.md](../bounded-retention.md).

**Test.** `test_short_changes_of_traffic_do_not_end_a_loan` in `tests/router/shares/test_lending.py`.
