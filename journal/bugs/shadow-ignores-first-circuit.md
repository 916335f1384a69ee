# `shadow` gave no traffic to a router that had got its first circuit

- **Found by:** a model that read the replayer; confirmed on a running shadow cluster.
- **Symptom:** After `circuit add` connected a router of `routers.csv`, its sibling kept all of the site's traffic, also after a restart.
- **Cause:** The replayer took the routers in service from the first deployment with the right number of routers.
- **Fix:** It follows the circuits of the deployment in force. It also ignores an earlier deployment with as many routers in other sites, which a reversed migration leaves.
- **Test:** `test_a_router_takes_traffic_once_it_has_a_circuit`.
