# A replayer without its disk made every counter jump

**Found by** a model that tested the running cluster.

**Symptom.** After the restart, 63% of the estimates were off by over 25%.

**Cause.** The noise was drawn for each increment between two reads, so the counters depended on all earlier reads. The replayer
recorded these in a file.

**Fix.** The noise is drawn for each interval of the read schedule, and a sample depends only on its time. The file is gone.

**Cost.** A controller that misses reads sees their averaged noise. An upgraded replayer's counters can jump once, if its
predecessor's reads were off the schedule.

**Test.** `test_a_sample_does_not_depend_on_other_reads`.
