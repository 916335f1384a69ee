# A switch that ended while it started stopped all restarts

**Found by.** A model that tested 0.6.0.

**How it showed.** The run delivered nothing for ten cycles, without a message.

**Cause.** The start waited 60 s for a daemon that had ended, and its error ended the task that restarts switches.

**Fix.** The start fails as soon as a daemon ends, is logged, and is repeated. A database server that has ended is restarted with the switch. A link fault that cannot be applied is logged at once.

**Test.** `tests/drivers/test_ovs_faults.py`: `test_a_switch_that_ends_while_it_starts_is_started_again`.
