# A drain passed to another circuit

**Found.** A model that tested the running cluster added and drained a circuit, went back, and added another. That one was drained.

**Cause.** A drain is stored by row, and going back frees the row.

**Fix.** A drain has a checksum of the circuit's or site's name in its version's `step`. Before a migration loads added rows or sites,
it ends their drains with another checksum. Ending all of them would return traffic to a faulty circuit when its migration is repeated.

**Cost.** A drain by 0.4.0 has no checksum, and ends when its removed row is added again.

**Test.** `test_reused_row_stays_drained_only_for_the_same_circuit` and `test_added_site_does_not_inherit_the_drain_of_a_removed_one`
in `tests/ops/operations/test_drain.py`.
