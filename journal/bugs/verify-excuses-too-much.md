# `verify` said "held" for what it had excused

A model that audited the promises found it. It excused every start without a store, counted a skipped slice's routers as having kept their leases, and did not mention that a cluster was dead.

## Cause

The logs did not say why a store was missing. One fault at any time exempted a whole slice from the check of leases.

## Fix

- A router logs what it found on its disk. A corrupt store, or an intact one that it erases, is a violation.
- Each fallback needs a cause in its own slice during its own lease, and only routers that kept their leases are counted.
- The time since the last record of a cluster that nobody stopped is an unknown interval.

Three parts remain:

- **Weights are not compared with the plan.** A router refits them to its allowance at installation and after every change, so a digest cannot match, and
  repeating the refit would use the router's own code. The replay shows only their effect on load and throughput. An expected failure in `test_planted_bugs.py` shows this.
- **An overload whose only records were lost** cannot be found. The interval is printed as unknown.
- **On several machines the replay exempts 3 s** after a member's failure, because it cannot order two clocks' records more closely. The routers' measurements are exempt for only 1 s.

## Test

`test_only_a_missing_or_restored_store_excuses_a_lost_plan` and `test_only_its_own_fault_during_its_lease_excuses_a_routers_fallback` in `tests/lab/verification/test_checks.py`.
