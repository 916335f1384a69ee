# A plan without allowance arrived after a migration was cancelled

**Found by.** The random fault schedules (mixed seeds 163 and 57000131).

**How it showed.** A healthy router admitted nothing until the second phase of a rollout.

**Cause.** A first phase leaves each router its bridge, which a migration can reduce to nothing. Such a plan was delayed until the migration had ended. The leader also kept
the reduced safe allowances until its next fence.

**Fix.** The leader fences its routers when their migration ends. Until that fence, a router that has reported a reduced safe allowance refuses a plan whose allowance is 0 everywhere.
Leaving every router its full safe allowance would be unsafe, since a controller of the other deployment has not reserved it. Refusing every plan would cause refusals in each migration.

**Cost.** One fence per router and migration, without a write.

**Test.** The tests with "cancelled_migration" in their names, in `tests/router/test_migration_faults.py`.
