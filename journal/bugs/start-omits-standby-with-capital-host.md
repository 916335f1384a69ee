# `start` omitted a standby whose host had capitals

A model that tested 0.6.0 found it. The entry had been added to `inventory.json`, as the guide says.

## Cause

Only the reader of the CSV file folded the case.

## Fix

`InventoryEntry` does.

## Test

`test_the_host_of_an_edited_entry_may_have_capitals` in `tests/node/test_configured_names.py`.
