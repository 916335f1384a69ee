# The central baseline carried the traffic of stopped routers

**Found by.** A model that checked the baseline of [an audit's missed cycles](combined-faults-lose-throughput.md).

**How it showed.** A cycle in which seven routers failed had 78.8% of central, and 79.8% against an exact baseline. Near 95%, that would be a false violation.

**Cause.** To save solves, a cycle with over 16 states of live capacity gave the shortest ones their highest capacities.

**Fix.** If such a cycle would miss the promise, its baselines are solved again for every state.

**Cost.** `verify` and `report` take longer for those cycles.

**Test.** `test_merged_capacity_states_cause_no_violation` in `tests/lab/evaluation/test_inside_cycle.py`.
