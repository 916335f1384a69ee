# A heal connected a stopped agent's device to the heir of its allowance

**Found by** 400 inheritance schedules on the merged fixes: seed 98300263, with devices.

**Symptom.** Two devices of one slice held 112% of its share of an arc.

**Cause.** An hour earlier, heirs had begun to name every sibling that they cannot reach, and not only one whose links are all down ([inheriting on plans](../inheriting-on-plans.md)).
Behind a partition, such a sibling's agent stopped while its device kept forwarding. The partition healed before its neighbours had timed it out. The safety argument says that a named router hears of the claim before it can load the arc,
which is false for a device without an agent.

**Fix.** A named router echoes the claim, and a bundle that ends a cut awaits that echo, exactly as for a revoked router. Naming only routers without links again would also be safe, and would bring back a loss of 39% when two adjacent routers fail.

**Cost.** A heal beside a claim waits for one more flood, or up to 12 s for a named router of 0.6.0. No independent tester has tried this change.

**Test.** `test_the_device_of_a_stopped_agent_shares_no_arc_with_its_heir_after_a_heal`, `test_a_heal_awaits_the_echo_of_a_router_that_a_claim_names`. Both fail without it.

**A second reading,** by another model, agrees with the fix. An echo passes the device's gate, so it proves that the device has the limit, and a claim's ID changes with its names. It found two gaps:

- An echo outlasts the limit, since a router ignores an unreachable heir but still echoes its claim. That was [a bug](slow-heir-misses-cut.md).
- A claim on safe plans names only siblings. So no heal awaits a paused router elsewhere in the slice that has a plan in force, and has missed the cut. The heir stops within a flood of the heal.
  `test_a_paused_router_with_a_plan_shares_no_arc_with_an_heir_after_a_heal` is an expected failure. A claim could list every unreachable router of the slice, but each failure would then interrupt the inheritance. That was not built.
