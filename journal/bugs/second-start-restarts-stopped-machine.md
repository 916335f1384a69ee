# A second `start` restarted the first one's nodes after its stop

A model that tested 0.6.0 found it. It had been run to start an added standby.

## Cause

A node that another supervisor holds was retried like any failed start, and both wrote one log.

## Fix

`start` leaves out the running nodes that have a supervisor. It finds them in `/proc`, since probing their locks could block on a failed disk. A node that is restarting at that moment is still retried.

## Test

`test_second_supervisor_does_not_take_over_the_first_ones_nodes` in `tests/lab/supervisor/test_node_isolation.py`.
