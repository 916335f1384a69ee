# A crashed cluster was shown as stopped and healthy

A model that tested the running cluster found it. After a rolling restart and a later crash of every machine, `status` printed the old logs' state and exited with 0.

## Cause

A cluster counted as stopped if each supervisor's log ended with `NodesStopped`, and a supervisor logged nothing at its start.

## Fix

A supervisor logs and syncs `NodesStarted` before it starts a node. Every supervisor's log must end with a stop, and not only as many as there are hosts.
Nodes that `geltrun node` starts after the last supervisor has stopped are still not noticed.

## Test

`test_a_cluster_that_was_started_again_has_not_stopped` in `tests/lab/verification/test_history.py`.
