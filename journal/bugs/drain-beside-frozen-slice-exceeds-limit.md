# A drain beside a frozen slice lost more than it predicted

**Found.** A model that tested the running cluster froze one of three slices, and drained a link. The command predicted no loss, and another
slice lost 2% of all traffic for good.

**Cause.** Owners hold a frozen slice's shares, since it cannot replan. The prediction lent them: it gave the other slice 101 Gbps of a detour
on which it got 22.

**Fix.** The prediction holds the shares that a frozen slice's routers report. It now gives 2.07% where 2.10% are lost.

**Cost.** Beside a frozen slice, more drains need `--force`.

**Test.** `test_drain_is_predicted_without_loans_from_a_frozen_slice` in `tests/ops/operations/test_guard.py`.
