# Interactive traffic above a link's capacity stopped its loans

Found by a model that tested the running cluster.

**Symptom.** 110 Gbps of interactive traffic left a link of 100 Gbps with 45.

**Cause.** That class drives the price to its maximum, at which every slice retained its whole share of the arc.

**Fix.** The fix and its cost are in [bounded-retention.md](../bounded-retention.md). The private prices of the static routing may also rise far enough to drop that class.

**Test.** `test_traffic_above_the_capacity_of_a_link_fills_it` in `tests/router/shares/test_lending.py`.
