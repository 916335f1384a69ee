# A run had one deployment's latencies and groups throughout

**Found by** a model that tested the running cluster.

**Symptom.** A migration that changed a latency turned the verdict of earlier cycles into `violated`. `events` named a group that the failed circuit had left.

**Cause.** Only capacities and tags followed the migrations in a run's history.

**Fix.** Latencies follow them as capacities do, and groups follow the deployment that a router last made active. The denominator of a report's latency stretch still has one latency per link.

**Test.** `test_evaluation_follows_the_latency_of_a_rerouted_link`, `test_a_failed_group_has_the_members_of_the_deployment_of_that_time`; `answers/verify-uses-one-latency-for-all-deployments`, `answers/events-uses-outdated-groups`.
