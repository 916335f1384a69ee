# A list of all devices was refused as `--routers`

A model that tested 0.6.0 found it. An unnamed patch panel, or two power supplies with one name, refused the file.

## Cause

Every row was validated as a router.

## Fix

Only rows at which a link ends must be valid. Other valid rows stay routers, because a running cluster may have been provisioned with them, and a warning names them.

## Test

`test_devices_without_links_refuse_no_file` in `tests/ops/formats/test_inventory_exports.py`.
