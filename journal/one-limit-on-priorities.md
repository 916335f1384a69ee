# One limit on the cost of priorities

## Problem

Four pieces of code limited what priorities may cost, each against another reference:

| Limit | Reference | Applied to |
| --- | --- | --- |
| 2%, or 3.5% for floors | the maximum of the last solve, beside fixed interactive flows | controllers |
| 1% for the latency bound | a joint solve with each pair's interactive rate fixed | controllers |
| 2% for the rest | HiGHS, with floors | slices of up to 100 pairs |
| 2%, and none for floors | the maximum flow | `plan` without classes |

So `plan` predicted 160 Gbps where a controller carried 193, and no slice of a real size had the third limit. Its test only lowered the threshold.
Random overloaded slices of 20 sites showed the real effect: 15 of 36 carried under 95.5% of central.

## Decision

`te/priority_cost.py` has the one rule. Its reference keeps the order of the classes and nothing else. With classes that is the joint first-order solve that
already existed, with interactive traffic free to move and to be dropped, at the square of default traffic's value. The second and third limits are deleted (last in 2586a361),
and a controller no longer loads HiGHS.

The worst of three plans, as admitted by the headends, over central:

| Random overloaded slices with classes | Count | Before: mean, worst | After |
| --- | --- | --- | --- |
| 4 to 9 sites | 285 | 99.4%, 96.9% | 99.3%, 96.5% |
| 20 sites | 36 | 95.5%, 88.1% | 97.8%, 96.6% |

A warm plan of one slice of `backbone` at static shares, in CPU milliseconds. Each value is the mean of 20 plans, and the versions ran alternately:

| Load | Before | After | Carried before, after |
| --- | --- | --- | --- |
| 1 | 22, 17, 18 | 20, 19, 18 | equal |
| 1.5 | 34, 32, 31 | 35, 31, 34 | equal |
| 1, with classes | 41, 34, 33 | 35, 37, 33 | equal |
| 1.3, with classes | 70, 66, 62 | 59, 81, 63 | equal |
| 2, with classes | 213, 211, 196 | 177, 218, 210 | equal |
| 4, with classes | 421, 418, 428 | 437, 485, 443 | 37.4%, 37.9% |

At four times the load the slowest plan rose from 598 to 887 ms, and `interactive` traffic fell from 99.20 to 99.13%, since the maximum is solved only to the
controllers' tolerance. `backbone` is well connected, so priorities cost little there. The bug needed a sparse network.

## `plan`

`plan` calls the same `allocate_flows`, now with its limits. Its exact program takes the totals that it must carry from the same `CostLimit`, as one constraint per
class on that class and all higher ones. [A single total](bugs/plan-predicts-less-than-controllers.md) would drop `default` traffic for `bulk`.

- **Tried: deleting `plan`'s own solve of all classes** (`te/offline/joint_classes.py`) for the controllers' joint routing at a tight tolerance. Without the exact program,
  11 of 200 random networks were then over 0.03% below HiGHS in a class, and one by 0.6% of that class; with it none is. It stays, and only improves the controllers' result.
- **Tried: a tolerance of 0.01% for the controllers' joint routing in both solves of a baseline.** Overloaded `backbone` took 2 to 3.5 times as long, for the same traffic.
- **Rejected on paper: deleting the exact program,** or letting it only fill the first-order result. The gain of an upgrade would then depend on the warm start.
  Its limit of 4,000 demands changes the precision by 0.01%, and no longer the rule.

`backbone` with classes (seed 7), in CPU seconds of one baseline on a busy machine, one run each:

| Plan | Load | Before: Gbps, s | After |
| --- | --- | --- | --- |
| static shares | 1 | 594,149, 4.4 | 594,149, 4.4 |
| static shares | 1.3 | 754,196, 9.0 | 754,200, 10.7 |
| static shares | 2 | 844,296, 10.7 | 844,777, 19.4 |
| central | 1.25 | 744,916, 32.1 | 744,916, 32.6 |
| central | 2 | 881,260, 11.8 | 881,262, 19.4 |
| central | 6 | 984,207, 18.3 | 1,020,281, 20.1 |

So the maximum costs up to 9 s where over 3% of the traffic is lost.

## Assertions that stay false

Two assertions of `tests/te/test_planner.py` held before any limit existed. On a line of two links of 10 Gbps, they ask for 2 Gbps (a protected fifth) and 3.8 Gbps (a floor) for the
pair that crosses both, while two short pairs could fill the links. A flow `x` of the long pair leaves a total of `20 - x`, so they require at most 90% and 81% of central.
The promise is 95%. No planner can satisfy both, so they remain expected failures that state the limit.
`test_a_priority_that_conflicts_with_throughput_gets_all_that_its_limit_allows` asserts that the pair gets the whole permitted cost.

`test_plan_gives_a_large_demand_its_floor_behind_short_pairs` required 80% of the maximum from `plan` on the same line, which no controller would carry out. It now
requires a whole floor of 6 Gbps, and 7 where the floor would be 40.
