# A killed command's proposal hides the loss of a freeze

**Found by.** A model that read the code. **Open**; no fix was attempted, and it was not run on processes.

**How it shows.** In a script, a slice has yet to follow a drain, so `freeze` is refused. Once a killed command has left a proposal that would cut off another site, the same `freeze` passes.

**Cause.** `freeze` is refused only if the pending changes are within the limits without it, so that a forced change does not block it. It does not compare the two losses.
By reading, it also checks only the plans of the routers that respond. That has no test.

**Test.** `tests/ops/operations/test_freeze_check.py` has the refusal and the expected failure.

**Fixed after 0.5.0:** see [one-rule-for-the-guard.md](../one-rule-for-the-guard.md).
