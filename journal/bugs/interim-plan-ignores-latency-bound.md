# An interim plan sent interactive traffic on a path of 80 ms

**Found by** a model that tested the running cluster.

**Symptom.** In a frozen slice, a router that had lost its disk sent half of its interactive traffic beside an idle path of 5 ms.

**Cause.** The interim routing gave every candidate path the same weight in every class. A headend keeps policies that admit their traffic.

**Fix.** An interactive policy gets the lowest-latency path within the safe allowance and the segment depth, also for a pair that the
forecast lacks. Its paths above the latency bound have weight 0, so they serve only as backups.

**Cost.** One Bellman-Ford search per interim routing, in deployments with classes.

**Test.** `test_interactive_traffic_is_split_only_over_paths_within_its_latency_bound`.
