# A power loss after a copy of the cluster's directory kept its routers from restarting

**Found by** a model that tested the running cluster, as a lead.

**Symptom.** The directory was copied to a machine, and its routers acknowledged plans. After a power loss, `inventory.json` and the
deployment's files were empty, so no router started with its plan.

**Cause.** `configure` syncs its output, but `cp` and `rsync` do not sync the copy.

**Fix.** Before a node serves, it syncs the files that it needs to start, and their directories. That costs about 20 `fsync` calls per start.

**Tests.** `test_a_node_syncs_its_files_before_it_serves`, and `tests/cases/core/power-loss-after-configure` with `--copy`.
