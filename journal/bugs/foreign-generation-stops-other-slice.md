# One fence stopped another slice

**Found by.** A model that tested the running cluster.

**How it showed.** Slice 1's controller sent one of its own routers a fence whose generation named slice 0. The router refused the fence, but every router of slice 0 stopped admitting traffic, for a whole lease without its controller. With the ID 2⁶³ − 1, that controller also crashed at every start.

**Cause.** The router flooded the generation first and checked the fence afterwards. Nothing checked the generation's slice, ID or end.

**Fix.** `validate_fence` and `RouterRecord.check_fence` run before any effect. The generation is the only part of a request that a router floods. The other way into another slice is through flows, so a test also sends plans with extreme limits, weights and allowances. It found no fault.

**Cost.** None. A router of 0.4.0 still floods such a fence until it is upgraded.

**Test.** `test_invalid_fence_is_refused_before_its_generation_is_flooded` in `tests/router/test_core.py`.
