# With few paths per policy, commands lost more than predicted

**Found by** the [random sequences of commands](../command-sequences.md).

**How it showed.** With one or two paths per policy, a drain predicted no loss and lost 6%, or was refused for a loss of 20% that did not occur.

**Cause.** The planner, the guard and the headend each kept a policy's heaviest paths, whatever room those had.

**Fix.** They [pack the flows](../packing-few-paths.md), which has the costs and what remains.

**Test.** `test_guard_and_controllers_pack_flows_onto_few_paths_alike`, `tests/te/test_weighted_path_limit.py` and `tests/router/test_rounding.py`.
Seed 1013 of the first has two paths per policy, and passes since this change. Its own cause was never traced.
