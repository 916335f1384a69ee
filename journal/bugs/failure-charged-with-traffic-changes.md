# The failure of a 1 Mbps link was charged 7,007 Gb and 271 s

A model that tested the running cluster found it.

## Cause

All loss above the level before the event counted, including that from ordinary changes of traffic.

## Fix

After a change of traffic, a link's or site's event keeps at most the loss that it had just before. If both happen at once, the bound is the changed capacity. A replay without the event would be exact, but it needs the plans that the controllers would then have made. `lost_gigabits` still has all of the loss.

## Test

`test_a_failure_is_not_charged_with_the_loss_from_a_change_of_traffic` in `tests/lab/evaluation/test_inside_cycle.py`.
