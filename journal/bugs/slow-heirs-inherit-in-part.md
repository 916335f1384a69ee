# Heirs with slow devices inherited only in part

**Found by** a model that tested [inheritance on plans](../inheriting-on-plans.md) on processes.

**How it showed.** A site had lost its controller and one of three routers, and the others' devices took 3 s per call. It admitted 82 and 99% of its traffic in turn. In a simulation, one heir inherited nothing in 45 s.

**Cause.** An heir withdrew a claim that was not confirmed within 3 s. But a router floods its claim, and its acceptance of another, only once its device has the new limits. Two such calls take longer.

**Fix.** The timeout exists to release a router that has got a plan. That router says so, by dropping its acceptance. So the timeout now runs only while a reachable router accepts neither the claim nor the request before it.
A longer timeout would have held new plans back for longer, and failed on the next slower device. Both heirs now inherit after 17 s.

**Test.** `test_heirs_whose_devices_take_three_seconds_all_inherit`.
