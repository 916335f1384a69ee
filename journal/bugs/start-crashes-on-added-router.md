# `start` crashed on an added router's machine

**Found by** a model that tested the running cluster.

**Symptom.** An `IndexError` ended the supervisor and its nodes.

**Cause.** The process list took each router's name and slice from the first deployment.

**Fix.** It takes them from the deployments that the router has selected. If none is readable, it lists the
node's name and no slice.

**Test.** `test_added_router_stops_no_other_node`, and
`test_process_list_has_a_router_that_the_first_deployment_lacks`.
