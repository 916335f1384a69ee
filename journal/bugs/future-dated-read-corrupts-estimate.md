# A future-dated read halved an estimate for minutes

**Found by** a model that tested the running cluster.

**Symptom.** After one read that was dated 240 s ahead, a router admitted 72% of its traffic.

**Cause.** The estimator rejected only timestamps beyond the end of the cycle. It trusted an earlier one, and took every
correct read until that time for a late one.

**Fix.** A read is ignored if it is dated over two clock errors after the controller's clock. The client also refuses a sample of a
later cycle than it requested, which would have stopped all planning until that cycle.

**Cost.** None measured. A smaller error of a timestamp is treated like a [corrupt value](one-bad-read-corrupts-estimate.md).

**Test.** `test_a_read_that_is_dated_later_in_its_cycle_changes_no_estimate`.
