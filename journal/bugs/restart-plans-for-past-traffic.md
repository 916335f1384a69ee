# A restarted controller planned for the last cycle's traffic

Found in simulation, by looking for [the gNMI reader's mistake](gnmi-restart-plans-idle-pair.md) in the replayer's feed.

**Symptom.** Two routers had swapped 90 and 5 Gbps 50 s before their controller restarted. It gave the allowance back to the idle one, and the cycle
carried 94% of central. A migration's commit starts the core in the same way.

**Cause.** The warm-up ended at the cycle's start. So the first plan had the previous cycle's mean, and the second the mean since the cycle's start.

**Fix.** The warm-up ends with the last three reads of the schedule, and the first plan waits for them. Two were too few, since reads are lost.

**Cost.** Two more round trips to the feed at a start.

**Test.** `test_a_restarted_controller_plans_for_the_current_traffic`.

The first version of this fix bypassed the simulation's read delay, which a test in `tests/ops/operations/test_intent.py` showed.
