# Rates with binary prefixes were refused

A model that tested 0.6.0 found it. A dashboard exported `10 Gib/s` and `1 GiB/s`.

## Cause

The table of units had only decimal prefixes.

## Fix

Traffic units have binary prefixes too. The rule that a capital B means bytes covers them, or `GiB/s` would have been read as bits.

## Test

`test_binary_prefixes_are_powers_of_1024` in `tests/ops/formats/test_inventory_exports.py`.
