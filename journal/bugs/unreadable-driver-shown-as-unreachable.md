# `status` listed a router with an unreadable device as unreachable

**Found by.** A model that tested the running cluster.

**Symptom.** While `read_state` raised, the router's lease was not shown, and its last known traffic counted as lost.

**Cause.** `GetState` failed with the driver's error.

**Fix.** With `allows_unmeasured`, it returns the control plane's state and that error. Without it the call still fails, since older clients would take zeros for counters.

**Cost.** One optional field in the request and one in the reply. `status --json` has the new key `unreadable_routers`.

**Test.** `test_an_unreadable_device_keeps_the_state_of_the_lease` and `test_a_router_with_an_unreadable_device_has_a_lease_but_no_traffic`.
