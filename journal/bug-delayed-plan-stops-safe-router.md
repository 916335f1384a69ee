# A delayed plan stopped a router that had fallen back

**Found by.** The random fault schedules (mixed seed 93002691). **Open**; no fix was attempted.

**How it shows.** A router that had lost its store fell back to its safe plan. It then accepted a plan that was 39 s late, and admitted nothing.

**Cause.** A rollout's first phase can grant such a router nothing. That plan's lease outlasts the previous one, so it replaces the safe plan if it arrives after the fallback.

**Test.** `tests/router/test_delayed_plan.py` is an expected failure.
