# Restart with standby withdraws policies

Found by a model that tested the running cluster and its commands.

- **Symptom:** A restarted leader with a standby withdrew all BGP policies for 2 to 4 s.
- **Cause:** Every such instance starts as a standby, and each standby withdrew everything.
- **Fix and cost:** A standby withdraws only once deposed, or when a router's election ID or plan version grows. After an earlier takeover, its less preferred policies stay until the leader's next plan.
- **Test:** `tests/protocols/bgp/test_announcer.py`.
