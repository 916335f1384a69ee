# `start` could leave out a node after a reboot

A model that tested the fixes after 0.6.0 found it. It was found by reading, and shown with an edited `processes.json`: a node counted as supervised if any supervised node of the machine had its old process ID.

## Cause

That file survives a reboot, and only the check for moved orphans compared the port.

## Fix

Both checks require that the process has the port of its row.

## Test

`test_a_reused_process_id_is_no_supervised_node` in `tests/lab/supervisor/test_node_isolation.py`.
