# Controllers left a long link idle

Found by a model that simulated random networks, and suspected from [the same fault in `plan`](plan-leaves-long-backup-link-idle.md).

- **Symptom:** Beside metro links of 1 ms, a pair dropped traffic although a link of 35 to 600 ms was idle. Cycles carried 88 to 93% of central.
- **Cause:** The cost of latency was linear, so a path of about 20 mean latencies cost more than its traffic was worth.
- **Fix and cost:** An arc's cost is linear up to 3 mean latencies, and approaches that of 6. The
  [solve for maximum flow](protected-fraction-loses-throughput.md) covers a path of many such arcs. Two very long routes now differ little in cost.
- **Test:** `test_a_link_of_very_high_latency_carries_traffic_that_needs_it` in `tests/te/test_priorities.py`.
