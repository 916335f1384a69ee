# A lost reading after a restart stopped a slice's loans

Found by a model that tested the running cluster.

**Symptom.** A link carried 48 of 95 Gbps for 16 minutes after a lender's router restarted.

**Cause.** A pair whose first reading was lost was reported as idle. The relay lent its share, and then took the true rate for the end of a dip.

**Fix.** A router reports no rates while it has at least as many unread pairs as active ones, and a relay makes no new loans without the rates of a reachable member. Waiting for every pair would pause a large slice's loans for several readings at each restart. So a minority of unread pairs still counts as idle for one reading, but one dip no longer stops lending.

**Test.** `test_a_lost_reading_after_a_restart_does_not_count_as_no_traffic` in `tests/router/shares/test_lending.py`.
