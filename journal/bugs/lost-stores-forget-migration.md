# The loss of every running router's store reversed a migration

**Found by** a model that ran the fault simulation. On processes, a confirmed `circuit resize` was undone once every router had restarted without its store.

**Cause.** Only the routers' stores had the record of the last step. Without it, all run the first deployment. A router that later returns with the record makes the others
skip every step, so they fall to the smaller of two safe allowances, which can be empty.

**Fix.** Routers and the operator keep a copy of that record, with its version and the cluster's ID, in `migration/last-step.json`. A replacement machine gets it with the operator's directory.
A router whose store has no step floods the copy, which acts like a restored store: any later step supersedes it.

Flooding the cached selection [was rejected before](restore-splits-cluster-between-deployments.md), because one leftover file could select a deployment whose files no mirror has.
So only a mirror that holds all of that deployment's files uses its copy.

**What cannot be known.** If every running mirror has also lost its cluster directory, or has one from before the migration, the running nodes are in the state of a cluster that never migrated.
They could wait for every stopped router, but one that is gone for good would then stop all traffic. So they run the first deployment, and skip the steps when the record returns.
Keeping their old plans then is not safe: a controller of the new deployment can have granted that capacity on the other side of a partition.
`test_a_router_that_learns_of_a_forgotten_migration_keeps_admitting_traffic` still shows that case. Drains and freezes have no such copy.

**Cost.** One small file per migration step. To undo a migration by a restore, also restore each machine's `migration/`.

**Test.** `tests/ops/operations/test_lost_stores.py`, and `test_copy_of_the_last_step_is_used_only_by_a_complete_mirror_of_its_cluster` in `tests/router/test_selection.py`.

The test on processes first took three accepted plans as proof that the link was up, and failed once in CI with a capacity of 0. Two links were down after the restart,
and the three plans came within 0.1 s. With staggered starts, one run of four showed the same, and the link returned with 300 Gbps after 3 s. The test now waits for the link's first capacity, which must be 300.
A second reader found it as strict. Why the links went down was not traced: their ends started only 20 to 60 ms apart, and one end of link 1 still ran the first deployment.

A second model looked for a fix of the open case, and found none. The running routers' stores and files equal those of a cluster that never migrated, so no rule can act before the record returns.
Afterwards, only the safe allowances are known to fit beside plans of the new deployment, until a controller has fenced the routers. It is listed as an inherent limit.
