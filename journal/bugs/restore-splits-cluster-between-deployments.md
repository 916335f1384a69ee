# A restore left routers on two deployments

**Found by.** A model that tested the running cluster.

**How it showed.** After a restore of every machine from before the first migration, routers that kept `migration/NODE.json` ran the later deployment. Links reached 115 to 131%, and `migrate status` exited with 0.

**Cause.** Without a deployment record, a router kept its cached selection, and `migrate status` compared nothing.

**Fix.** No record means the first deployment. A starting router keeps its cached topology until it is synchronized, since the record may arrive over added links. If its store has a plan of the cached deployment and no record, an earlier release ran that deployment, and the router floods it as a record of the lowest version. Without a record, `migrate status` compares the routers with each other.

Flooding every cached selection was rejected: one leftover file could then select a deployment whose files no restored mirror has, and stop all traffic.

**Cost.** A router whose cache is wrong admits nothing for up to 6 s. If every store is lost, the cluster returns to its first deployment, as it also forgets its drains.

**Test.** The first three tests of `tests/router/test_selection.py`.
