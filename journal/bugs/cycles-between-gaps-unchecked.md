# `verify` skipped every cycle between two log gaps

A model that tested the running cluster found it. After two power losses that each tore a record, `verify` said "held" although a link was at 198% between them.

## Cause

The history kept the cycles before the first gap of any log and those after the last. It also took a torn record before a restart for a deletion.

## Fix

A cycle is replayed if any router has records of it. A router without records is unknown in it, and its last reading no longer holds there. A gap directly before a
start is part of that outage. Unknown time does not dilute the limit of one overloaded cycle in 1,000. `verify` takes longer, in proportion to the added cycles.

## Test

`test_the_cycles_between_two_gaps_are_checked` in `tests/lab/verification/test_history.py`.
