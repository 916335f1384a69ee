# A snapshot that was restored without a reboot revived an old plan

A model that tested 0.6.0 found it. Two routers shared a volume. The outer one learnt of its lost write, and the inner one ignored the announcement.

## Cause

Only a store from an earlier boot counted as a possible image.

## Fix

Every store with a valid marker does, after cycle 0, until its next plan. That exposes restarted routers to false alarms, so a witness now remembers a neighbour's last 64 writes instead of one. The cost: a router that restarted, and then missed a neighbour's write that a restore loses, waits for its next plan. [A second fix](restore-stops-routers-that-restarted-earlier.md) limits that to writes before its start.

## Test

`test_a_snapshot_that_is_restored_without_a_reboot_resumes_no_old_plan` and `test_a_restore_stops_no_neighbour_that_heard_the_lost_write_and_a_later_one` in `tests/router/test_restored_images.py`.

## Regressions

The first version stopped routers that had restarted long before the lost write; a tester found that. The second still stopped a router whose first start was at cycle 0, which fault schedule 97000207 found. A write that follows a process's start is now no evidence from the constructor on.
