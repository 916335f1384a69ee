# A rate was bounded by another router's links

A model that tested 0.6.0 found it. A real 300 Gbps counted as impossible, and became 42.

## Cause

Capacities were summed by router, and read by site.

## Fix

They are summed by site, over long-haul links only. The other readers of `ops/formats` and `shadow` index correctly.

## Test

`test_a_rate_is_bounded_by_the_long_haul_links_of_its_own_sites` in `tests/ops/formats/test_inventory_exports.py`.
