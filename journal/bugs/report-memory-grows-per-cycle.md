# `report` held the traffic of all cycles in memory

**Found by** a model that measured the evaluation.

**Symptom.** Its memory grew by 10 MB per cycle on 1,000 sites.

**Cause.** It loaded the scenario's whole matrix of rates.

**Fix.** It unpacks the matrix into its temporary directory and maps it, so the kernel can evict rows. This was not run
on 1,000 machines.

The matrix of drivers' traffic had the same fault, and is now mapped too. What still grows is the two logs that a check
compares, and the records of grants: by 40 kB per cycle on `demo`, measured between 6 and 48 cycles.

**A failed attempt.** Without the cache of two logs, the peak grew by 2.1 kB per plan instead of 1.4 kB. The checks
index and pair whole logs, so each would have to be rewritten as one pass. `test_the_memory_of_an_evaluation_does_not_grow_with_a_log` is the expected failure.

**Cost.** As much space under `TMPDIR`.

**Test.** `test_an_evaluation_holds_no_later_traffic_rows_in_memory` and
`test_an_evaluation_holds_no_rows_of_driver_traffic_in_memory`.
