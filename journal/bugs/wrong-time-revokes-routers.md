# Routers with a wrong time stopped those with the right one

**Found by.** The random fault schedules (mixed seed 41002699 on 0.4.0), and an audit of the documented limits.

**How it showed.** Two groups of routers had different times, and each had a controller. The controllers revoked each other's routers ten times a second. A revocation from a time in the future also lasted until that time, if no controller ran.

**Cause.** A bundle between two times is down, but it still floods. And a router took a generation's end, or that of its own stored quarantine, whatever its size.

**Fix.** A router ignores the generations of a neighbour with another time. On a confirmed clock it cuts a quarantine to one lease, and stores the rest, which applies again shortly before that future.

The first version discarded the rest. Mixed seed 51000401 then violated `capacity`: a router resumed from a stop with a confirmed clock that was 110 s behind, took a real generation for one from the future, joined it, and used its safe plan after the correction.

**Cost.** None.

**Test.** The tests with "future", "stopped clock" or "another time" in their names, in `tests/controller/test_generations.py`.
