# The first added router changed every route target

- **Found by:** a model that tested 0.6.0.
- **How it showed:** A migration that introduced `routers.csv` moved the derived BGP identifiers of all running routers from 10.0.0.0/8's first range to 10.128.0.1 onwards, so headends ignored their policies.
- **Cause:** The range depended on the deployment in force.
- **Fix:** It depends on the cluster's first deployment. If that has no `routers.csv`, a router whose index equals its site's keeps the site's address. A migration only appends, so that holds for good. A cluster that made such a migration under 0.6.0 returns to its original identifiers at the upgrade.
- **Test:** `test_a_migration_that_introduces_routers_keeps_the_derived_identifiers`, and the case `devices/added-router-changes-route-targets`.
