# `verify` said "violated" after correct restarts

A model that audited the promises found it. It failed a restarted router whose links were still down, a restore on a slow clock, a restart beside a paused replayer, and every restore of files.

## Cause

The replay took a router as connected and offered traffic from its start. An erasure hid the start before it from the clock's correction. The logs could not tell a restore from a lost write.

## Fix

- A restarted router loads no link until a neighbour has restored one.
- A correction covers the whole process. A process that exits before its correction is dated after the one before it.
- A router logs its first offered rates, and traffic that was never offered is not a measured loss.
- An old store with an invalid marker, in the same boot of the machine, counts as a replaced disk.

**A restore after a reboot still fails.** A commit that a power loss dropped leaves the same invalid marker and the same older version, and excusing that would hide an
acknowledgment before `fsync`. An expected failure in `test_checks.py` shows this.

## Test

`test_a_restarted_router_loads_no_link_until_it_has_one` and `test_a_restore_on_a_slow_clock_is_dated_after_the_earlier_records` in `tests/lab/verification/test_history.py`. `test_traffic_that_no_replayer_offered_is_not_lost` is in `test_incomplete_logs.py`.
