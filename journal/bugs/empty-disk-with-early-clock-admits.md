# An empty disk and an early clock looked like a first start

**Found by.** A model that tested the running cluster.

**How it showed.** A replaced router used its safe plan for up to 0.1 s, until a neighbour corrected its clock. Its slice was then 16% of a link above its share.

**Cause.** It judged "before cycle 0" by its unconfirmed clock. A fence in that time also kept the later correction from erasing the initial record.

**Fix.** Before cycle 0, a router admits nothing and stays a possible late start until most routers share its time. One agreeing neighbour would not do, since two replaced routers can have the same wrong clock.

**Cost.** Before cycle 0, no router admits traffic until more than half of them run.

**Test.** `test_router_admits_nothing_before_cycle_0_until_its_clock_is_confirmed` and the next one in `tests/router/test_core.py`.
