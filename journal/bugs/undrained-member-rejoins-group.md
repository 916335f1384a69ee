# A link that 0.6.0 had undrained rejoined its drained group

A model that reviewed the drains by name found it, with random drains by both versions on a real cluster.
Version 0.6.0 drained a group, and undrained one of its links. After the upgrade, a second group with that link was drained and undrained. The link stayed drained.

## Cause

Version 0.6.0 records no holds, so every drained member of a drained group counts as held by it, whoever has drained that member.

## Fix

A drain of a link that is in service also records that such a group does not hold it.

## Test

`test_link_that_version_0_6_0_has_undrained_does_not_rejoin_its_drained_group` in `tests/ops/operations/test_drain_names.py`.
