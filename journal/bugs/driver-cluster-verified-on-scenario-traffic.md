# A cluster with drivers was judged on the scenario's traffic

A model that tested the running cluster found it. Drivers reported links at 130%, and `verify` said "held, worst link 3.0%".

## Cause

Only the emulated data plane logged measurements, and nothing told the readers that the scenario's traffic was never sent.

## Fix

A router samples its driver every second and logs the changes. Past states use those readings, and the replay uses each traffic row's mean offered rates.
An overload between two samples shows only if the rate limits allow it. Logs of release 0.4 have no readings, so their traffic is unknown.

It costs one `read_state` call and up to two log records per second.

## Test

`test_a_driver_is_judged_on_its_own_readings` in `tests/lab/verification/test_history.py`. `tests/router/test_logged_facts.py` tests the sampling.
