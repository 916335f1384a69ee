# Interactive headroom idled a link

Found by a model that tested the running cluster.

- **Symptom:** Interactive traffic alternated between 60 and 35 Gbps beside 39 Gbps of default traffic, on a link of 100 Gbps.
  Cycles carried 84 to 92%.
- **Cause:** The first solve reserved two deviations of headroom, whatever that cost the lower classes.
- **Fix:** If the two solves lose traffic, the planner tries an alternative in which headroom gets only what default traffic
  leaves, and idle headroom displaces at most 2% (`te/joint_routing.py`). The case carries 98.1 to 99.6%.
- **Cost:** Up to two more solves in a slice that loses traffic; see [the measurements](protected-fraction-loses-throughput.md).
  On a link that default traffic fills, an interactive burst waits for the next plan unless its own router has lower classes there.
- **Test:** `test_interactive_headroom_does_not_idle_a_link` in `tests/te/test_priorities.py`.
