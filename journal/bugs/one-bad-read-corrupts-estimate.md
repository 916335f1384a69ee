# One flipped bit raised an estimate fivefold

**Found by** a model that tested the running cluster.

**Symptom.** The estimate rose from 90 to 435 Gbps, and the slice lost 7% for 20 s.

**Cause.** Any increase below 1,000 times the site's capacity was a measurement. The next, correct read then looked like a reset.

**Fix.** A rate above the source's capacity and twice the level is held until the next read. A smaller outlier is followed, and the
filter is restored if the next read cancels it.

**Cost.** A real surge beyond the source's capacity reaches the estimate one read later.

**What stays.** A corrupt value within the source's capacity is in the estimate for one read, where it was for two. At that read it
equals a surge. Holding every step was rejected by calculation: when two sources swap 85 and 5 Gbps on one link, the slice loses 88% until
its replan, so a second 10 s would take the cycle from 97% to 94% of central.
`test_a_corrupt_value_within_the_capacity_changes_no_estimate` is an expected failure.

**Test.** The flipped bit and the counter jump in `test_a_counter_fault_does_not_disturb_a_steady_estimate`, and the high and low values in
`test_the_estimate_is_right_within_two_reads`.
