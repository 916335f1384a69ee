# An enforced drain dropped the traffic of its last resort

A model that reviewed the fixes of drains found it. A router was drained while another site was drained and switched off, so routers enforced the drain on every plan. After a later failure, only the drained router could carry its site's traffic. The controller planned that, and the headends admitted none of it.

| State after the drain | 0.6.0 | With safe plans that leave a drained router |
| --- | --- | --- |
| The sibling's only exit is the drained router | the sibling drops all of its traffic | the same |
| The sibling is drained too, but not enforced | right | traffic to the site loses its paths to the first router |
| The sibling is unreachable, in mode `lp` or `regularized` | right | all traffic to the site is dropped |

## Cause

A router took the enforced drains for all drains. So a stranded or drained sibling seemed to replace the drained router. It also took a path without allowance for dead, but plans of the other modes have no allowance.

## Fix

All drains decide which routers replace which, and `pending_routers` then opens those that are not enforced. Only mode `budgeted` reads the allowance.

## Test

`test_an_enforced_drain_keeps_the_last_resort_of_a_plan` in `tests/te/test_drained_egress.py`, and the case `operations/enforced-drain-drops-last-resort`, also with `--mode=lp`.
