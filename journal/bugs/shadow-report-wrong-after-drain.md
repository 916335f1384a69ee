# The shadow report is wrong after a drain

Found by a model that tested the running cluster and its commands.

- **Symptom:** Equal forwarding gave 45% against 90% utilization, and a stretch of 1.4 against 1.
- **Cause:** Only the baseline's capacity excluded drained members, and the reference latency passed through drained sites.
- **Fix and cost:** Both routings use the undrained capacity and the latency of the baseline's paths. Samples recorded before the fix are not corrected.
- **Test:** `tests/shadow/test_comparison.py`.
