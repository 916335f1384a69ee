# An heir's slow device missed a cut, and shared an arc with its sibling after the heal

**Found by** the model that built [inheritance on plans](../inheriting-on-plans.md), by reading. Another scripted it. Version 0.6.0 has it on safe plans.

**How it showed.** A drained router was cut off for 3 s, and its heirs' devices took 8 s per call. At the heal the devices held 144% of an arc.

**Cause.** A router ignored a claim 2 s after its heir had become unreachable. That assumes that the heir's device has followed the cut by then, but a device may lag for 12 s before it is cut off, and so may a paused heir.
The heal did not wait either: the router had echoed the claim before the cut.

**Fix.** A router that has known a claim while it could reach the heir keeps to it for 12 s. The delay stays 2 s if all of the heir's links are down, since those come up only with its device.

**Cost.** After a cut, or the failure of an heir together with a neighbour, the others stay limited by its claim for 10 s longer. That matters only if a controller or an undrain arrives meanwhile.

**Still open.** A router that restarts behind the cut uses 2 s. It cannot tell the heirs from adjacent ones that have failed, whose claims stay in the link state. With 12 s, each return beside those would admit 1% for as long.
Withdrawing the echo instead would hold every later heal near the router down for 12 s. Neither was built.

**Test.** `tests/router/test_slow_heirs.py`, with an expected failure for the restart.
