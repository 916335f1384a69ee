# A standby's fast clock froze its leader's reads

**Found by** a model that tested the running cluster.

**Symptom.** After a change of traffic, the slice admitted 11 of 90 Gbps for the rest of the cycle.

**Cause.** The standby requested the next cycle. The feed could not insert a read before that one without changing its counters, so it
repeated the leader's last read.

**Fix.** A sample [depends only on its time](bug-wiped-replayer-corrupts-estimate.md), so no reader affects another.

**Cost.** The feed no longer repeats a read within 10 s of another. Such reads share one draw of noise, so reading more often gains no accuracy.

**Test.** `test_a_sample_does_not_depend_on_other_reads`.
