# A standby's fast clock froze its leader's reads

**Found by** a model that tested the running cluster.

**Symptom.** After a change of traffic, the slice admitted 11 of 90 Gbps for the rest of the cycle.

**Cause.** The standby requested the next cycle. The feed could not insert a read before that one without changing its counters, so it
repeated the leader's last read.

**Fix.** A sample [depends only on its time](wiped-replayer-corrupts-estimate.md), so no reader affects another.

**A regression.** At first the feed then served reads under 10 s apart, which the scenario format forbids. It limits them again, now for each
controller instance separately. That record decides only which sample a request gets, so losing it changes no counter.

**Tests.** `test_a_sample_does_not_depend_on_other_reads` and `test_a_read_within_ten_seconds_of_another_repeats_the_one_before`.
