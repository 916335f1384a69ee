# `verify` failed once a site with a driver was added

**Found by.** A model that tested this release.

**Cause.** The drivers' traffic had the added site, and the scenario's topology did not.

**Fix.** That scenario takes the history's topology.

**Test.** `tests/lab/verification/test_drivers.py`: `test_a_driver_counts_at_a_site_that_a_migration_has_added`.
