# A controller's earlier records move by an hour after it followed a wrong clock

**Found by** a model that reviewed the fix of [a start on a wrong clock](wrong-clock-start-fails-durability.md), which caused it. No release has it.

**How it showed.** Two of five routers restarted an hour ahead. Their running controller stepped to that time, and back when the others started. `events` then listed
a `controller_pause` from cycle 0 to the fault, and `verify` excluded those cycles from the throughput promise, so a miss in them would have exited with 0.

**Cause.** A step that the next one reverses is undone. A controller logs a start after each step, and that start ended the correction at once. To the new rule for groups,
the step back was therefore unexplained, and it moved every record of the process.

**Fix.** The correction covers every start between the two steps.

**Test.** `test_a_controller_that_follows_a_wrong_clock_and_returns_keeps_its_times`, and the case of this name.
