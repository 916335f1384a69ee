# All paths of a pair ended at one router

**Found by** a tester of 0.6.0: `sites/backups-end-at-one-router`.

**How it showed.** On a safe plan, the failure of one router of a site dropped all traffic of a pair that could reach its sibling. After `drain --router`, such a safe plan
sent the traffic to the drained router again. So did one that had a path to the sibling, if another class's exclusions needed the drained router.

**Causes.**

1. A backup paid 30 mean paths for a bundle of the primary, but only 1.5 for one of its routers. A short detour to the same router beat a long one to the sibling. Transit routers had the same gap.
2. A headend left a drained router by closing *arcs*. One class's last resort kept the last arc open for all policies.

**Fix.**

1. If the primary and all backups have a common router, one more search avoids it, with the egress first. That *bypass* is kept only if it avoids one, and claims allowance for the primary's whole flow.
   With only an even part of that, it carried 2.7 of 5 Gbps in the test.
2. `find_closed_paths` replaces `find_closed_arcs`. A closed path ends at an extra local arc without budget, so the fitting kernels are unchanged.

**Rejected:** a high penalty on the primary's routers for every backup. It lengthens all backups, and a pair's only backup could then share a bundle with its primary.

**Cost.** With latencies as weights (seed 1, one slice), a bypass is added for no pair of `demo` or `backbone`, for 0.1 to 0.4% of those of `longhaul`, and for under 0.1% of those of `fleet`.
The search for one backup per pair of a slice of `fleet` took 33.8 ms in place of 31.7.

No format changes. A stored deployment keeps its safe plans until it is provisioned again. If a router recomputes such a file and gets other paths, it starts on the substitute, as after any upgrade.

**Tests.** `test_headend_repairs_the_failure_of_a_router_on_all_short_paths`, `test_a_safe_plan_without_a_path_to_the_sibling_sends_nothing_to_the_drained_router`,
`test_the_last_resort_of_one_class_is_closed_to_the_others_on_a_safe_plan`, and seed 1486 of the command sequences. `test_searches_return_only_permitted_paths` compares the bypasses with all simple paths.
