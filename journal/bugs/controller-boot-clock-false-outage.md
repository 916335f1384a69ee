# A controller that started on a fast clock stayed down

A model that tested the running cluster found it. Its slice's throughput was not judged for an hour.

## Cause

Clock corrections were applied only to routers' logs.

## Fix

They apply to controllers too. The first attempt missed that `report` and `status` read the logs through different functions; the case on processes showed it.

## Test

`test_a_controllers_start_is_dated_by_its_correction` in `tests/lab/verification/test_history.py`.
