# `import` kept disabled circuits, and refused files that 0.6.0 read

A model that tested the fixes after 0.6.0 found it. In a file with `Termination A` first, the row `# London,Rome` became a circuit of the site `# London`. Files with a termination at only one end, with `--column tags=` beside a numeric `affinity`, or with the linked routers `core` and `core.backup` were refused. Masks such as `0000000a` and `0x5 gold silver` were still one tag.

## Cause

The columns of the ends were appended to each row, but comments are found by its first column. The other rules covered only the forms of their cases.

## Fix

An end takes the position of the column that supplies it, and each end may be a termination. A named column of tags is the only one. Two names that a link joins are two routers. A mask without `0x` is refused if it has several bits, and names may follow a mask. Messages no longer suggest options that have no effect.

## Test

The last seven tests of `tests/ops/formats/test_inventory_exports.py`.
