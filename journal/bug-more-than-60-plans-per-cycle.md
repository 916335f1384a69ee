# Routers got over 60 plans in a cycle

**Found by** a model that tested the running cluster.

**Symptom.** On/off traffic caused 62 plans in 280 s. A rolling restart of four routers caused 88 in 110 s.

**Cause.** Nothing counted plans.

**Fix.** Replans for demand, shares and link failures wait for a [budget](../docs/design/mathematics.md#the-budget-of-plans).

**Cost.** `geltrun generate demo DIRECTORY --cycles 3 --rows-per-cycle 30 --on-off 0.7 --load 1.3`, simulated, has at most 47 plans
per cycle where it had 64, and carries 98.96% of central where it carried 99.10%. With the budget used, a failure or a heal can wait
while the slice loses under 1%.

**A regression.** At first such changes waited by their estimated gain. A model that tested the fix found a healed link idle for 38 s with
62% of the traffic dropped: the gain omits an arc on which no plan has an allowance. They now go by the whole loss of the installed plans
(`test_a_failure_and_a_heal_that_lose_traffic_do_not_wait_for_the_budget`). Also exempting the share transfers of the next 7 s gave the
rolling restart 75 plans, against 51 without that, so those still wait by their gain.

**The conflict.** No count holds for every input. Each returning router, each drain and each repair of a loss needs a plan, and two sources that swap a full link at
every read need 60 plans for 95% of central before any other plan. Throughput has priority: these plans are sent, and then exceed the count.
`test_large_changes_of_demand_cause_at_most_60_plans` is an expected failure.

**Test.** `tests/controller/test_plan_budget.py`.
