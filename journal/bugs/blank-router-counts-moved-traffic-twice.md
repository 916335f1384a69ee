# Traffic that left a router with blank rates counted twice

Found by a model that tested the running cluster and its commands.

- **Symptom:** A router was down or replaced, and its peer carried its traffic. `import` read 160 of 80 Gbps. Release 0.4.0 was right.
- **Cause:** Each router's blanks were interpolated from its own rates alone.
- **Fix:** At each end of a gap, a jump in the other routers' sum is subtracted if it exceeds four of that sum's median changes.
- **Cost:** A real surge of another router that starts with the gap is taken for moved traffic.
- **Test:** `test_traffic_that_leaves_a_blank_router_counts_once` in `tests/ops/formats/test_router_rows.py`, and the case `clients/blank-router-counts-moved-traffic-twice`.
