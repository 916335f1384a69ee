# An open page showed an added router as unreachable, and its panel failed

A model that tested the running cluster found it.

## Cause

The poller opened its channels once.

## Fix

It reopens them when `inventory.json` changes. A router without an address counts as unreachable, with that reason.

## Test

`test_the_page_polls_a_node_that_is_added_to_the_inventory` in `tests/ops/inspection/test_view_agreement.py`.
