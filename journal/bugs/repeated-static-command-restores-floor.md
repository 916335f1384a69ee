# A repeated `shares static` put a restarted router back on the floor

**Found by.** Share schedules that draw only restores, reboots, pauses and cuts (seeds 71710003, 71710018 and 71710024).

**How it showed.** Within 15 s of a router's restart, the command cut its shares to the floor for one flooding time.

**Cause.** Each record of the mode limited earlier releases to one lease, so that they cannot end later leases. The floor's lease is longer.

**Fix.** Only a change to dynamic shares limits them. With static shares no lease begins.

**Cost.** None.

**Test.** The first test of `tests/router/shares/test_isolation.py`.
