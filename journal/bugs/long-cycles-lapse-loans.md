# Loans lapsed between the readings of a long cycle

Found by a model that tested the running cluster.

**Symptom.** With cycles of 4 hours, constant traffic averaged 69 of 95 Gbps.

**Cause.** Readings were 160 s apart, and a router discarded each after one lease of 40 s.

**Fix.** A reading lasts four of the cycle's reading intervals, and at least a lease. With such cycles a loan returns only at the next reading.

**Test.** `test_loans_last_between_the_readings_of_a_long_cycle` in `tests/router/shares/test_lending.py`.
