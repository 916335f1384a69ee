# A drain ignored the traffic of a router that it could not reach

**Found.** A model that tested the running cluster drained a circuit of a router that forwarded but did not respond. 22% of all traffic
was lost without `--force`.

**Cause.** Such a router counted as offering nothing.

**Fix.** While it has a link up, it counts with the deployment's forecast. Refusing every drain instead would let one router block all
maintenance.

**Cost.** The prediction for that router is only as good as the forecast.

**Test.** `test_unresponsive_router_counts_while_its_links_are_up` in `tests/ops/operations/test_guard.py`.
