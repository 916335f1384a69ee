# A cut-off leader's metric said that it led

**Found by.** A model that read the code.

**Symptom.** `geltrun_controller_standby` was 0 on the leader and on its successor.

**Cause.** It followed the election's state, which changes only with a router's reply.

**Fix.** In a slice with standbys it is also 1 while the instance reaches no quorum. That is when it stops sending heartbeats. The election is unchanged.

**Cost.** While no instance reaches a quorum, none reports that it leads.

**Test.** `test_cut_off_leader_reports_that_it_was_replaced`.
