# Equal readings stopped the price rounds

Found by `test_shares_converge_after_lost_and_late_messages_without_further_change`, after another change: a ring stayed at 128 of 150 Gbps.

**Cause.** A relay evaluated its rates only when a reading differed from the last one. Unconverged rounds did not continue, and reserves and suspensions did not end.

**Fix.** Equal rates count too, once 15 s have passed since the last evaluation.

**Tests.** That test, and `test_a_reserve_ends_although_the_readings_no_longer_change` in `tests/router/shares/test_lending.py`.
