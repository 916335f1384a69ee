# A resumed shadow cluster did not say that it ran another topology

A model that tested 0.6.0 found it. Its figures were for a resized link, and its command named the original list.

## Cause

Any deployment that the cluster ever had passed the check.

## Fix

A warning names the files if the deployment in force differs. A refusal would keep a service from restarting with its own command.

## Test

`test_a_resumed_cluster_names_a_topology_that_it_no_longer_runs` in `tests/shadow/test_shadow_command.py`.
