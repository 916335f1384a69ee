# A pause during timer work left no record

A model that tested the running cluster found it. Up to 4 of 14 pauses were missing, and `verify` reported 110%.

## Cause

The timer loop measured its delay from its latest reading of the clock, which could follow the pause.

## Fix

It also measures the time from waking up to that reading.

## Test

`test_a_pause_during_timer_work_is_logged` in `tests/router/test_logged_facts.py`.
