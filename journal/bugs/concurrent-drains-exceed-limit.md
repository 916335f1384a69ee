# Concurrent drains exceeded the limit of loss

**Found.** A model that tested the running cluster started two drains that lose 0.8% each. Both succeeded.

**Cause.** The other command's links were removed from the baseline too, so only the marginal loss was limited.

**Fix.** The baseline is the state at the command's start. Proposals, and drains and deployments that are newer than that, count
towards the loss. Excusing a command whose marginal loss is 0 was rejected: with three commands, two that pass can then exceed the
limit once the third is refused.

**Cost.** A harmless drain is refused beside a running forced command that exceeds the limits. It succeeds once that has ended.

**Test.** `test_limit_applies_to_the_joint_loss_of_concurrent_drains` in `tests/ops/operations/test_guard.py`.
