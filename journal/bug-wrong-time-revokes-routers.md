# Routers with a wrong time stopped those with the right one

**Found by.** The random fault schedules (mixed seed 41002699 on 0.4.0), and an audit of the documented limits.

**How it showed.** Two groups of routers had different times, and each had a controller. The controllers revoked each other's routers ten times a second. A revocation from a time in the future also lasted until that time, if no controller ran.

**Cause.** A bundle between two times is down, but it still floods. And a router took a generation's end, or that of its own stored quarantine, whatever its size.

**Fix.** A router ignores the generations of a neighbour with another time. On a confirmed clock it cuts a quarantine to one lease. A generation from the future revokes it only until its own lease ends, and again shortly before that future, because a member that is corrected by then keeps its plan.

**Cost.** None.

**Test.** The three tests with "future" or "another time" in their names, in `tests/controller/test_generations.py`.
