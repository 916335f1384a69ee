# A partly drained bundle at 98% was shown at 49%

A model that tested the running cluster found it.

## Cause

Views divided by the capacity of all live members.

## Fix

They divide by the members in service, plus the part of the drained ones that the load still needs. Dividing by the members in service alone would show an overload during every drain. The report keeps the physical capacity.

## Test

`test_the_utilization_of_a_bundle_excludes_its_drained_members` in `tests/ops/inspection/test_view_agreement.py`.
