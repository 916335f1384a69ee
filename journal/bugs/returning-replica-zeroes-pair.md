# A recovering replica made its pair idle

Found by a model that tested the running cluster.

- **Symptom:** A pair read 0 for one or two polls when one of its replicas ended a stall.
- **Cause:** The replica that changed last was selected, but its newest valid increment was the stall. That rule was an earlier fix.
- **Fix and cost:** The replica with the newest confirmed traffic is selected. A stop then shows only after 8 updates of the slowest replica.
- **Failed attempt:** Ranking only a replica that ends a pause last gave a rate that was 15% off at a failover.
- **Test:** `tests/shadow/prometheus/test_matrix.py`.
