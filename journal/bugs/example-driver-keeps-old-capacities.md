# The guide's driver kept its first capacities, and showed idle links

**Found by.** A model that tested this release. The developer found the loads while checking the fix.

**How it showed.** An added circuit had no capacity, so `status` counted its traffic as lost. A full link had a utilization of 0.

**Cause.** The values of `build_idle_measurements` passed for measurements.

**Fix.** They are NaN for a driver. The agent takes the capacities from the deployment in force and the failed links, and the loads stay unknown.

**Test.** `tests/drivers/test_example_driver.py`: `test_the_capacities_follow_a_migration_and_the_loads_are_unknown`.
