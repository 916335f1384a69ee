# A site's routers were not connected, and nothing said so

A model that tested 0.6.0 found it. A circuit list had no cables inside a site, or one router with and without its domain. `plan` carried 110 or 10 of 170 Gbps.

## Cause

Nothing checked the links inside a site.

## Fix

The two spellings are refused. Unconnected routers are a real design, as with two planes, and adding links would be a guess, so a warning names the site and `--one-router-per-site`.

## Test

`test_a_site_whose_routers_are_not_connected_is_named` and `test_a_router_with_and_without_its_domain_is_refused` in `tests/ops/formats/test_inventory_exports.py`.
