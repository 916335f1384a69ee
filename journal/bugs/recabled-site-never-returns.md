# A site whose bundles were all replaced never returned

**Found by.** A model that tested the running cluster.

**How it showed.** A drained site was switched off, recabled to another neighbour and switched on. It stayed on its old deployment, and carried nothing.

**Cause.** A router learned migration steps only from the neighbours in the deployment that it had loaded.

**Fix.** A router without live links reads the last step from a mirror. Several recabled sites that keep a live link between them still need `migrate prepare --to` the current deployment.

**Cost.** One call per second from such a router. Routers may call `GetOperationalState`.

**Test.** `tests/router/test_missed_migration.py`.
