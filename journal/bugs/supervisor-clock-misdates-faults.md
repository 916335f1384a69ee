# A supervisor's wrong clock misdated faults

A model that tested the running cluster found it. A restart of 0.1 s appeared as an outage from cycle 0.

## Cause

A supervisor never corrects its clock, and it appended a heartbeat on that clock to the router's log.

## Fix

That record is now `ProcessExited`, whose time is not used. The supervisor's own records move by the correction that its nodes logged after starting on the same wall clock.
Supervisors of release 0.4 logged no start, so their own records stay uncorrected.

## Test

`test_a_supervisors_faults_are_dated_on_the_clock_of_its_nodes` in `tests/lab/verification/test_history.py`.
