# A replayer's fast clock delayed a move of traffic by an hour

A model that tested 0.6.0 found it. A rebooted router got no traffic, and its sibling dropped a third.

## Cause

The move was dated before the correction, and the replayer does not repeat a state that it has logged.

## Fix

The replayer starts over after a correction, as after a migration. Reports drop a move that a later record precedes.

## Test

`tests/lab/emulator/test_replayer_clock.py`.
