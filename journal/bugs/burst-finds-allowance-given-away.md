# A returning burst found its allowance given to idle routers

Found by a model that tested the running cluster.

- **Symptom:** The only pair of a slice sent 180 Gbps over a link of 100 Gbps, for 30 s of each minute. A burst could start with
  67 to 90 Gbps admitted for 10 s, and that cycle carried 89 to 93% of central.
- **Cause:** Between bursts, routers that had never sent anything got an even part of the spare budget and of the part for backups.
  A pair counted as paused only if its estimate fell below 5% in one step.
- **Fix:** The planner keeps a decaying peak of each pair's rate. Both parts of the budget follow it.
- **Cost:** A router without any recent traffic has less allowance beside such a pair until its next plan: 0.5% of that link, instead of 5%.
- **Test:** `test_a_pair_keeps_an_otherwise_idle_link_between_its_bursts` in `tests/te/test_floor.py`.
