# A moved node that had outlived its supervisor kept running

**Found by** a model that read the supervisor.

**Symptom.** If the inventory moved or removed a node while it had no supervisor, nothing stopped its process. With a new port it was adopted on the old one.

**Cause.** `start` looked only for the nodes that the inventory now assigns to its machine.

**Fix.** `start` kills each listed process that has no supervisor and an outdated address, even if the machine has no node left.
The host alone would not do, because supervisors of two hosts can share a directory.

**Cost.** None. It needs the node's row in `processes.json`, and misses a node that has not opened its port yet.

**Tests.** `test_orphan_at_an_outdated_address_is_stopped` and `test_supervisor_leaves_the_orphans_of_another_host`.
