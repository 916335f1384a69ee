# No standby took over during a telemetry outage

**Found by.** A model that tested the running cluster.

**How it showed.** The leader revoked a router and was killed. The router returned, and admitted nothing beside a running standby.

**Cause.** A takeover needed recent counters, although interim plans need none.

**Fix.** Without counters, a standby campaigns if no router has heartbeats and one that can write stays `empty`. A leader without counters sends no heartbeats either, so the standby waits 3 s longer,
and campaigns at most once per cycle.

**Cost.** With three instances, a second takeover can follow the first.

**Test.** `test_revoked_router_gets_a_plan_while_no_instance_has_telemetry` in `tests/controller/test_standby.py`, and the case of this name.
