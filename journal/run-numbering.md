# One numbering of links for a whole run

## Problem

Logs name links and arcs by index. Going back from a migration frees the indexes that it appended, and the next `circuit add` assigns them to other links.
After that, `verify`, `report`, `events`, the past views of `status` and the web page all exited with 2, for every cycle of the cluster.
[An earlier fix](bugs/cancelled-prepare-disables-history.md) omitted a deployment that was only prepared, which is not possible for one that carried traffic.

## Options

| Option | Result |
| --- | --- |
| `provision` and `circuit add` keep every freed index as a retired link | Not built. Logs that 0.5.0 already wrote would still not open, so readers would need a translation anyway. It also cannot work for sites: a deployed site needs a running router. |
| Evaluate each period of compatible deployments separately | Not built. Leases, restarts and drains cross the boundary, so each check would need to merge two results. |
| Rewrite the logs into a temporary directory | Not built. The web page follows growing logs, and digests of paths would no longer match the plans. |
| **Translate indexes while reading** | Chosen. No stored format changes, and the special case for prepared deployments is deleted. |

## Design

`ops/history/numbering.py` gives each (index, source, target) of any deployment one index. Each deployment is rewritten as if no index had been reused: the links that it lacks
are retired. All readers already handled that form, so none of the checks changed. Five event types contain link or arc indexes, and are translated by the last
`MigrationStepApplied` before them. Digests of paths are computed before the translation, because the router computed its own from its own indexes.

The first draft numbered the deployments in the order of time. That would have shifted the rows of the deployment in force, so that `events` and a live `status` named one link
by two numbers. The order is now the first deployment, then the latest first. Only an abandoned link gets a new row.

A site index is also the name of a router and its log, and is not translated. If it passes to a site of another slice, the earlier site's period is unknown to the checks.

## Cost

None without a reused index. With one, a reader cannot skip to a time in a log, since it needs every earlier step.

## Tests

`tests/lab/verification/test_reused_indexes.py` replays a plan on an abandoned link of 10 Gbps (`violated`) and of 100 Gbps (`held`) whose index later went to a link of 60 Gbps.
`tests/ops/operations/test_cancelled_migration.py` adds a circuit, goes back and adds another one on processes.
