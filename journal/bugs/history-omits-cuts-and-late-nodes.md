# The history omitted one-way cuts, late nodes and delays at a start

**Found by** a model that audited the verdicts.

**Symptom.** Past states showed a link as up that one end had timed out. Nodes that `geltrun node` started after all
supervisors had stopped counted as a stopped cluster. A starved router that had just started could fail the fallback
check.

**Cause.** A link failure needed the records of both ends. Only the supervisors' logs decided whether a cluster runs. A
starting router logged no late timer, since a correction of its clock looks like one.

**Fix.** A hold time that expires for a running neighbour is a link failure if it lasts over 3 s. A node's record after
the last supervisor's stop means that the cluster may run. A router subtracts a step of its clock from a delay, and logs
it also while it starts.

**Test.** `test_a_link_that_only_one_end_timed_out_is_down`,
`test_a_node_that_outlives_the_supervisors_keeps_the_cluster_running`,
`test_a_starting_router_logs_a_delay_but_no_clock_step` and `test_a_delay_on_a_wrong_clock_keeps_its_duration`.
