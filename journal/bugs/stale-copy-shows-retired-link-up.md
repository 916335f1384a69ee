# Another copy of the cluster directory showed a retired circuit as up

A model that tested the running cluster found it.

## Cause

The poll took the local deployment that fitted best, even if no router ran it.

## Fix

It fetches a missing deployment from a mirror into a temporary directory. If most routers run one that no mirror supplies, as with release 0.4.0, the command fails and names it.

## Test

`test_a_copy_of_the_directory_shows_a_later_deployment` in `tests/ops/inspection/test_view_agreement.py`.
