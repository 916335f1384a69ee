# `report` held the traffic of all cycles in memory

**Found by** a model that measured the evaluation.

**Symptom.** Its memory grew by 10 MB per cycle on 1,000 sites.

**Cause.** It loaded the scenario's whole matrix of rates.

**Fix.** It unpacks the matrix into its temporary directory and maps it, so the kernel can evict rows. This was not run
on 1,000 machines.

**Cost.** As much space under `TMPDIR`.

**Test.** `test_an_evaluation_holds_no_later_traffic_rows_in_memory`.
