# No check covered the end of only some faults

**Found.** The model that wrote [the check of the recovered cluster](fault-hides-loss-of-drain.md) noted it. With a site and one of its two
neighbours down, a drain of its other link passed, and cut the site off if it returned first.

**Cause.** The guard checked the cluster with all of its faults, and with none.

**Fix.** A fault is a router that is down, a failed link, or a slice without new plans. The guard also checks each fault as the only one that has
ended, and as the only one that remains. With up to three faults, that is every combination.

**Still open.** Each combination takes two predictions, and their number doubles with each fault. So above three faults only the connectivity is
checked that way, and the loss is predicted with the faults of each kind together. The loss is not monotonic in the faults, so no subset of the
combinations bounds the others.

**Cost.** Up to six more pairs of predictions beside several faults.

**Test.** `test_drain_is_checked_for_the_return_of_one_of_two_routers` and the test after it in `tests/ops/operations/test_guard.py`, whose
second case is the expected failure.

**Fixed after 0.5.0:** see [one-rule-for-the-guard.md](../one-rule-for-the-guard.md).
