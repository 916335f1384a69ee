# A surge stopped the loans on its bottleneck

Found by a model that tested the running cluster.

**Symptom.** A slice offered 350 Gbps to a link of 100, which then carried 48.

**Cause.** Beside a flooding slice, the others retained their whole shares of all contended arcs.

**Fix.** The fix and its cost are in [bounded-retention.md](../bounded-retention.md).

**Test.** `test_traffic_above_the_capacity_of_a_link_fills_it` in `tests/router/shares/test_lending.py`.
