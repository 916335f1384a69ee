# A router that failed together with a neighbour stayed in service

**Found by** a model that tested the running cluster.

**Symptom.** After the return of two adjacent routers, the site lost 30% for 26 s. If both were paused, it lost half of its traffic throughout.

**Cause.** Only its ends advertise a link as down, so the link between two dead routers stays up. The controller and the emulated data plane each took a router for dead only if all of its links were down.

**Fix.** The controller also takes its disconnected routers out of service, and the data plane reports each sibling that no live path leads to. The data plane's list of siblings had also never followed a migration. For an hour a controller also divided the estimate again for any router that had restarted. A tester showed that a restart of one second then cut the busier of two unequal siblings from 70 to 56 Gbps for two cycles, so that rule is gone; an empty router still counts as about to take traffic. The simulation never showed the 26 s, since its step reports correct the estimate, so the quick test reads the estimate.

**Test.** `tests/controller/test_ingress_moves.py`, `test_sibling_is_lost_also_if_its_link_to_another_lost_router_is_up`, and the cases `sites/adjacent-failure-keeps-sibling-in-service` and `sites/adjacent-pause-keeps-traffic-at-paused-router`.
