# A starved router that had just started failed the fallback check

**Found by** `test_every_fault_kind_takes_effect_and_breaks_no_safety_promise`.

**Symptom.** On two busy cores, `verify` reported that a router "kept version 10019 for 0.11 s past its lease". It
admitted nothing at that time.

**Cause.** The router stepped its clock back by 0.48 s and forward again, and ended the lease on time by that clock. The
history moves such records to the corrected clock, on which they were late.

**Fix.** A state that admits nothing is not judged until its router has corrected its clock.

**Test.** `test_a_router_that_admits_nothing_ends_its_lease_by_its_uncorrected_clock`.
