# A resume counts its start as loss

Found by a model that tested the running cluster and its commands.

- **Symptom:** Each resume could add a sample of 15% delivered.
- **Cause:** Sampling began once every router had a lease. A resumed router has one at once, but no grants. The wait also ended one cycle after the start, even if the traffic was still unknown.
- **Fix and cost:** Sampling waits for leases and grants in two successive snapshots, for at most two cycles after every router and replayer has answered. The first sample comes up to 2 s later.
- **Test:** `tests/shadow/test_restarts.py`.
