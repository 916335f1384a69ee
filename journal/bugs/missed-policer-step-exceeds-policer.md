# A router that had missed the switch of the policers used its new share at once

**Found by** [10,000 fault schedules](../ten-thousand-schedules.md): mixed seed 99104287. Version 0.6.0 has it too.

**How it showed.** A slice held 90% of two arcs whose policer passed 10%, for one flood. The arcs' capacity held.

**Cause.** All routers but a paused one had been restored to a backup from the prepared state of a migration. When it resumed, they learnt of the commit. The switch of the policers precedes a commit
as a step of its own, but a router counted only changes of the selections as steps. So it saw one step, and not two, and did not wait for the others.

**Fix.** A record that changes both the selections and the policed deployment has skipped a step. The router stays on the smaller share for 3 s, as after any skipped step.

**Test.** `test_no_allowance_exceeds_a_policer_when_restored_routers_hear_of_a_commit`. `test_router_uses_the_smaller_share_after_missing_a_step_of_another_slice` had omitted the policers' step from the sequence that it called complete. It now has both sequences.
