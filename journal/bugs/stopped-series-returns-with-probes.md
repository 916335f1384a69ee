# A stopped series returns with probes

Found by a model that tested the running cluster and its commands.

- **Symptom:** `shadow` offered 57 Gbps for 30 polls, long after the traffic had left a series that still counted
  probes.
- **Cause:** The probes raised the estimated update interval. Every run then counted as long or late and lost its point,
  so the newest increment was the old traffic.
- **Fix and cost:** `sporadic_steps.py` finds small steps between pauses. They no longer end a pause or affect the
  update interval, and their mean is the pause's rate. For larger bursts, at most two successive points are skipped, and
  a recognized stop stays a pause. The first of these changes alone left the bug for bursts of over half a scrape's
  traffic. A slow series takes about a tenth more CPU time.
- **Test:** `tests/shadow/prometheus/test_generated_counters.py`.
