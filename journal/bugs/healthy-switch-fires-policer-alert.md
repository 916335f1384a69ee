# A healthy slice lost traffic at its policer on Open vSwitch

**Found by.** A model that tested 0.6.0.

**How it showed.** A slice that filled its share lost 0.3 to 0.7 Gbps without end, which fired a critical alert.

**Cause.** One frame of jitter turned the class limits on. They drop traffic themselves, which kept them on. The same jitter drained the policer's token bucket at a change.

**Fix.** The class limits apply only once the excess would have used three quarters of the policer's bucket. That bucket is drained only if the excess is above the policies' bursts, or is being dropped.

**Cost.** An excess of under 0.5% is dropped without regard to class.

**Test.** `tests/drivers/test_ovs_counters.py`: `test_only_a_slice_above_its_share_has_its_classes_limited_or_its_bucket_drained`.
