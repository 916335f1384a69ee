# The ports of a cable list became sites

A model that tested 0.6.0 found it. `import` succeeded with sites such as `et-0/0/0`, and refused the file with `--routers`.

## Cause

`Termination A` was a synonym of `source`, as in a list of circuits, and `--routers` ignored device columns.

## Fix

`ops/formats/link_ends.py` selects the ends. With `--routers` they are the columns that name the listed routers. Terminations are sites only without device columns; with both, the error names the two options.

## Test

`test_the_ends_of_a_link_are_the_listed_routers` and `test_terminations_are_sites_only_without_devices` in `tests/ops/formats/test_inventory_exports.py`.
