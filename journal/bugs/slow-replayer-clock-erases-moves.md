# A replayer's slow clock erased an hour of moves from the report

A model that reviewed the fix of [a fast clock](replayer-clock-delays-ingress-move.md) found it. No release has it.
A router was drained for 20 s, and the replayer later restarted with a clock that was an hour behind.
`report` then showed 50% delivered during the drain, and `verify` a violation of the throughput promise. The routers had delivered everything.

## Cause

Readers dropped every move that a later record precedes. A replayer logs a move at each start, so one on a slow clock replaced all true moves of that hour.
The order of the records does not show which clock was wrong.

## Fix

The replayer knows it. After a correction, its next move names those that it has logged since the routers last agreed with its clock (`cancelled_moves_s`, part of log format 5).
Readers and a restarted replayer omit them. If the replayer exits before the correction, its misdated move stays in the report, until the next true one.

## Test

`test_a_report_omits_only_the_move_that_was_logged_on_a_wrong_clock` in `tests/lab/emulator/test_replayer_clock.py`, and the case `slow-replayer-clock-erases-moves`.
