# A router with a full disk kept ever more share reserved

**Found by.** A model that tested the running cluster.

**How it showed.** No router held 6 to 7% of the slice's share for as long as one disk was full.

**Cause.** The router acknowledged fences that needed no write, so it was planned for in every cycle. Each refused plan enlarged and extended its reservation.

**Fix.** Its status says whether its last write failed, and it retries that write. After three refusals the controller plans without it until a write succeeds. Refusing those fences too would be simpler, but would cost a small slice its quorum.

**Cost.** One field in the status, and a write every 5 s on a full disk.

**Test.** `test_router_with_a_full_disk_reserves_only_its_safe_allowance_after_its_lease` in `tests/controller/test_revocation.py`.
