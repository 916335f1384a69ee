# A shadow cluster could not go back from an added site

A model that tested 0.6.0 found it. The commit needs the added router stopped, and `shadow` refused the topology without it.

## Cause

The check of a resumed cluster knew only the deployment in force.

## Fix

It also accepts the other deployment of an open migration. The first attempt ended there, and the commit then failed: the new inventory lacked the stopped router, whose address its neighbours need. It now lists the routers of both deployments.

## Test

The end of `test_a_restart_runs_and_measures_an_added_site` in `tests/shadow/test_shadow_command.py`.
