# `web` exited if it was started just after `run`

A model that tested the running cluster found it.

## Cause

It read the manifest once, before it served.

## Fix

It serves `waiting` while a run is writing the directory. It waits 10 s for that directory to appear, and then reports a wrong path as before.

## Test

`test_the_page_waits_for_a_run_that_has_just_been_started` in `tests/ops/inspection/test_view_agreement.py`.
