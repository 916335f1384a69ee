# A slow drain missed a retirement

**Found.** A model that tested the running cluster ran `circuit retire` from start to end while a `drain` of the site's other circuit
compiled its solver. Both succeeded, and the site was cut off.

**Cause.** After its proposal, the drain read only drains and proposals again. A finished retirement leaves neither.

**Fix.** After its proposal, a command reads the whole state again, and repeats the check if the deployments, link state, controllers
or proposals differ. The first check stays before the proposal. Otherwise a command that is about to be refused, or is killed while it
computes, would block others.

**Cost.** A second read of every router's forwarding state.

**Test.** `test_drain_includes_a_retirement_that_finished_after_its_start` in `tests/ops/operations/test_guard.py`.
