# A new cluster ran the old cluster's deployment

**Found by.** A model that tested the running cluster.

**How it showed.** Routers on reused machines ran the previous cluster's last deployment, and a link reached 119%.

**Cause.** The cached selection named no cluster, and prevailed while there was no record.

**Fix.** [No record means the first deployment](restore-splits-cluster-between-deployments.md). The cache also names its first deployment, and is ignored beside another one, so that a node does not start on a foreign topology.

**Cost.** One optional field in `migration/NODE.json`, which release 0.4.0 ignores.

**Test.** `test_selection_of_a_cluster_with_another_first_deployment_is_ignored` in `tests/router/test_selection.py`.
