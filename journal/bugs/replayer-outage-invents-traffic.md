# The history had traffic and failures that no router received

**Found by** a model that tested the running cluster.

**Symptom.** With a replayer down, past states showed a link at 150% that was at 75%, and `verify` failed. Clusters with
drivers had the scenario's link failures.

**Cause.** Traffic, link failures and share faults were taken from the scenario's schedule.

**Fix.** An emulated router logs `ConditionsApplied` for each change that it receives. A scheduled fault is in effect
only while a router has it, and a router keeps the row that it last applied. The schedule still applies to a router that
is down, and to logs of earlier releases.

**Cost.** One small record per router and traffic row.

**Test.** `test_routers_keep_their_traffic_and_links_without_a_replayer` and
`test_drivers_do_not_have_the_scenarios_link_failures`.
