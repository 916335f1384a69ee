# One shift between slices cost a tenth of a cycle

Found by a model that tested the running cluster.

**Symptom.** Two slices swapped 90 and 5 Gbps once, and the cycle carried 89 to 92%.

**Cause.** Every large fall was retained for two more readings.

**Fix.** A first fall is lent at once, and the cycle carries 96%. The rest is the 13 s of one reading and one transfer. This conflicts with never carrying less than static shares: at its first reading, a shift looks like the start of a swap every 10 s. We kept the 95% of central. The first cycle of such swaps pays for it; see [bounded-retention.md](../bounded-retention.md).

**Test.** `test_one_shift_between_slices_costs_under_5_percent_of_a_cycle` in `tests/router/shares/test_lending.py`.
