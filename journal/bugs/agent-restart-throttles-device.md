# Agents that restarted together throttled their devices

**Found by.** A model that tested 0.6.0.

**How it showed.** Both agents of a slice restarted within 1 s. Two seconds later each programmed its device down to 3% of the shares, for 0.4 to 2.5 s.

**Cause.** A restarted agent does not know what it has acknowledged, and no router of its slice had grants to copy. The gate left the device alone for 2 s, but meanwhile held the messages that would end the floor.

**Fix.** An agent with a driver saves its shares before each acknowledgment, and the next process takes them as its floor. See [the options](../saved-shares.md).

**Test.** `tests/drivers/test_simulated_devices.py`: `test_agents_that_restart_together_throttle_no_device`. Its variant with starts that are 1.5 s apart is an expected failure.
