# A bit mask of administrative groups was one tag

A model that tested 0.6.0 found it. An exclusion of `0x1` missed the link with `0x5`.

## Cause

The column `admin_group` was a synonym of `tags`, which holds names.

## Fix

It is a field of its own, and each bit of a hexadecimal mask becomes a tag. A column of decimal numbers may hold masks or group numbers, so one with several bits is refused with both remedies. Stored scenarios keep their tags, with a warning.

## Test

`test_each_bit_of_a_mask_is_a_tag` and `test_a_decimal_mask_needs_an_option` in `tests/ops/formats/test_inventory_exports.py`.
