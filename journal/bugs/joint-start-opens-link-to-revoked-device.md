# A starting neighbour opened its link to a revoked router's device

The fault schedules 96002405 and 96003465 found it. The devices' allowances reached 110% of a link.

## Cause

A starting router opens a bundle on the response of a neighbour that starts too. The check of heals never saw that, and the neighbour's device kept its state for up to 2 s.

## Fix

`router/joint_starts.py`; [the design](../joint-starts.md) has the options and what remains.

## Test

`tests/router/test_joint_starts.py`, and the two seeds in `test_the_device_of_a_revoked_router_stays_cut_off_in_a_joint_restart`.
