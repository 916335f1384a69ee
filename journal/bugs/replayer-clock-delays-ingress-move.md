# A replayer's fast clock delayed a move of traffic by an hour

A model that tested 0.6.0 found it. A rebooted router got no traffic, and its sibling dropped a third.

## Cause

The move was dated before the correction, and the replayer does not repeat a state that it has logged.

## Fix

The replayer starts over after a correction, as after a migration. Its next move cancels those that it logged on the wrong clock; see [the first attempt](slow-replayer-clock-erases-moves.md).

## Test

`tests/lab/emulator/test_replayer_clock.py`.
