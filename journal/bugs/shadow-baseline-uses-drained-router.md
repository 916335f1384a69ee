# The baseline of `shadow` delivered to a drained router

A model that tested 0.6.0 found it. It reported 50% where both routings deliver 100%.

## Cause

It penalized only the arcs that leave a drained router.

## Fix

It penalizes entering a drain group of `PathConstraints`, which covers transit and ends, and lets a drained site's own traffic cross a sibling.

## Test

`test_the_baseline_ends_at_a_drained_router_only_as_a_last_resort` in `tests/shadow/test_comparison.py`.
