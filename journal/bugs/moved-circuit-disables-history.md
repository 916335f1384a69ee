# A moved circuit made the logs unreadable

A model that tested the running cluster found it. After a circuit was retired and added elsewhere under its ID, every command that reads the logs exited with 2.

## Cause

The reader applied the compatibility check of one migration to the first and the last deployment, and that relation is not transitive.

## Fix

The logs name links by index, so the reader ignores circuit IDs.

## Test

`test_deployments_are_evaluated_together_after_a_circuit_moved` in `tests/lab/verification/test_history.py`.
