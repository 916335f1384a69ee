# Retired circuits kept a rebooted router in quarantine

**Found by.** A model that tested the running cluster.

**How it showed.** After the circuits to two neighbours were retired and disconnected, a reboot without a controller cost the router its traffic for a lease.

**Cause.** A store is verified once all neighbours but one have responded, and former neighbours counted.

**Fix.** Only bundles with capacity count.

**Cost.** None.

**Test.** `test_a_rebooted_router_does_not_wait_for_the_neighbours_of_retired_bundles` in `tests/router/test_recovery.py`.
