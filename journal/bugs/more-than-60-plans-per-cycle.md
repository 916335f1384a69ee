# Routers got over 60 plans in a cycle

**Found by** a model that tested the running cluster.

**Symptom.** On/off traffic caused 62 plans in 280 s. A rolling restart of four routers caused 88 in 110 s.

**Cause.** Nothing counted plans.

**Fix.** Replans for demand, shares and link failures wait for a [budget](../../docs/design/mathematics.md#the-budget-of-plans).

**Cost.** `geltrun generate demo DIRECTORY --cycles 3 --rows-per-cycle 30 --on-off 0.7 --load 1.3`, simulated, has at most 47 plans
per cycle where it had 64, and carries 98.96% of central where it carried 99.10%. With the budget used, a failure or a heal can wait
while the slice loses under 1%.

**A regression.** At first such changes waited by their estimated gain. A model that tested the fix found a healed link idle for 38 s with
62% of the traffic dropped: the gain omits an arc on which no plan has an allowance. They now go by the whole loss of the installed plans
(`test_a_failure_and_a_heal_that_lose_traffic_do_not_wait_for_the_budget`). Also exempting the share transfers of the next 7 s gave the
rolling restart 75 plans, against 51 without that, so those still wait by their gain.

**The first waits used up the loss.** The case once had 61 plans. Each wait could lose a quarter of what remained of 2.5%, so early waits lasted up to 38 s, and
late replans hardly waited. A wait's limit now starts at 0.1% and grows with the plans above the budget, and the last ten plans have a reserve of 1.2%.
The limits are now fractions of the carried traffic: beside a flood of ten times a link, one wait could lose 6% of a cycle.
The most plans and the worst of three simulated cycles of `demo`, in percent of central:

| Limit of a wait | `--on-off 0.7 --load 1.3 --seed 2` | the same, `--seed 3` | `--on-off 0.9 --load 2` |
| --- | --- | --- | --- |
| A quarter of the rest | 58, 97.8 | 60, 97.2 | 70, 95.2 |
| Constant | 58, 98.0 | 60, 98.3 | 72, 95.9 |
| Growing, without the reserve | 54, 97.6 | 62, 97.5 | 68, 95.5 |
| Growing, with it (chosen) | 52, 97.6 | 54, 97.6 | 58, 95.4 |
| Growing, with no limit per cycle | 52, 97.7 | 52, 97.8 | 54, 95.5 |

The last one bounds no loss. The constants were chosen on these workloads.

**The conflict.** No count holds for every input. Each returning router, each drain and each repair of a loss needs a plan, and two sources that swap a full link at
every read need 60 plans for 95% of central before any other plan. Throughput has priority: these plans are sent, and then exceed the count.
`test_large_changes_of_demand_cause_at_most_60_plans` is an expected failure.

**Test.** `tests/controller/test_plan_budget.py`.

The rolling restart is the case `audit/over-60-plans-in-a-cycle`, and the regression is `core/healed-link-waits-for-plan-budget`.
