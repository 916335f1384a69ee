# The freeze check skipped the first plan after every restart

**Found by** a model that read the exemptions of `verify`.

**Symptom.** `verify` would have passed a frozen slice whose restarted router got new paths.

**Cause.** Release 0.4.0 could lose a frozen plan in a restart, and the check excused that.

**Fix.** A router that restarts in the same boot with a valid write marker must keep its paths, unless the slice was
unfrozen meanwhile.

**Test.** `test_a_frozen_router_keeps_its_paths_across_a_restart`.
