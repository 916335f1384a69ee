# In short cycles, a slow rollout counted as a missed cycle

**Found by.** `test_cluster_migrates_and_returns_while_a_controller_is_paused`, once on a busy machine.

**Symptom.** `prepare` predicted no loss, and its second check then refused for the loss of safe plans.

**Cause.** Inferred from that output: the guard allowed half a cycle for a rollout, which was 0.5 s.

**Fix.** It allows at least 3 s. Cycles of 6 s or more are unchanged.

**Test.** `test_a_rollout_of_one_second_is_no_missed_cycle`.
