# A dead switch attracted transit traffic

**Found by.** A model that tested 0.6.0.

**How it showed.** Its neighbours used its links for 11 to 16 s.

**Cause.** Its interfaces kept their carriers, so only the agent's withdrawal and the hold time ended that.

**Fix.** The driver reports all of its links as failed once the switch is still unreadable 2.5 s after a failed read. A switch that restarts sooner keeps them.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_the_links_of_a_dead_switch_count_as_failed`.
