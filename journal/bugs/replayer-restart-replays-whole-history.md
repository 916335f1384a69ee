# A replayer's restart recomputed the cluster's whole age

**Found by** a model that tested the running cluster.

**Symptom.** At an age of 300 days, a restarted replayer answered no read until its slice had fallen back.

**Cause.** The counters and the routers' reading bias were both recurrences from the first cycle.

**Fix.** From 128 cycles after the scenario's end, the counters have a closed form, with the same
error's deviation. The bias starts 480 cycles back, beyond which no draw has any weight. A checkpoint was
rejected, because it does not help a replaced disk or the first start after an upgrade. The counters jump by
2^63 at the change, and likewise at an upgrade, so that controllers discard that increment instead of
measuring it.

**Cost.** One discarded increment. Runs that exceed their scenario by 128 cycles draw other noise than before.
A restart inside the scenario still recomputes its cycles so far.

**Test.** `test_reads_of_an_old_cluster_recompute_no_history`, and
`test_readings_of_an_old_cluster_recompute_no_history`.
