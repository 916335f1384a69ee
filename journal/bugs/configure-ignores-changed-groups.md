# `configure` ignored the scenario's shared-risk groups

A model that tested 0.6.0 found it. `drain --group` left a circuit that had joined the group after `provision`.

## Cause

Commands read the deployment's groups, and the comparison of networks omits groups and circuit IDs.

## Fix

`configure` refuses a group or a circuit ID whose links differ from the deployment's.

## Test

`tests/node/test_configured_names.py`.
