# Routers got over 60 plans in a cycle

**Found by** a model that tested the running cluster.

**Symptom.** On/off traffic caused 62 plans in 280 s. A rolling restart of four routers caused 88 in 110 s.

**Cause.** Nothing counted plans.

**Fix.** Replans for demand, shares and link failures wait for a [budget](../docs/design/mathematics.md#the-budget-of-plans).

**Cost.** `geltrun generate demo DIRECTORY --cycles 3 --rows-per-cycle 30 --on-off 0.7 --load 1.3`, simulated, has at most 47 plans
per cycle where it had 64, and carries 98.96% of central where it carried 99.10%. With the budget used, a repair can come later than 0.1 s after a failure:
22 s later in one simulated run with random faults, at an estimated loss of 3.7% of the slice. That run had at most 52 plans where it had 93, and
the same 98.4% of central in its worst cycle.

**The conflict.** No count holds for every input. Each returning router and each drain needs a plan, and two sources that swap a full link at
every read need 60 plans for 95% of central before any other plan. Throughput has priority: these plans are sent, and then exceed the count.
`test_large_changes_of_demand_cause_at_most_60_plans` is an expected failure.

**Test.** `tests/controller/test_plan_budget.py`.
