# A policy with dotted circuit IDs was refused

A model that tested 0.6.0 found it. Seventeen IDs on one line had 68 dots.

## Cause

The bound on dotted keys counted every dot of a line.

## Fix

Strings and comments are removed first, over the whole text, since a multi-line string could otherwise hide a key. The bound applies between commas.

## Test

`test_dots_in_strings_and_comments_are_no_keys` and `test_no_string_hides_a_long_dotted_key` in `tests/ops/formats/test_inventory_exports.py`.
