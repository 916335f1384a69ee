# A second reading of the checks that policies and drivers changed

We read every modified or deleted line since 887d9316 in `tests/`, `checking/`, `experiments/promises/`, `.ci/`, `lab/verification` and `lab/evaluation`.
New files were read only where a later commit relaxed them. No passing test became an expected failure, and we found no regression behind a changed test.
The report's new baselines could give a wrong verdict, which is fixed.

## The baselines of unsolved states

Only a cycle's 16 longest states are solved, and link prices bound the others. That bound is valid for the total.
While a controller is down, however, promise 5 is judged on the other slices, and there the verdict could be wrong both ways.

| Verdict | Cause | Fix |
| --- | --- | --- |
| `held` at 99.4%, where solving every state gives 82.4% | The bound was divided among the slices by their traffic, and a part of a bound is no bound | The slices with a controller get their part first |
| `violated`, where solving every state gives `held` | The loss of the slice without a controller made the total's miss certain, which ended the solving | Solving ends once the highest and the lowest baseline agree on both ratios, and on whether the verdict is unknown |

Both cases have two states, of which one is solved: `tests/lab/evaluation/test_unsolved_states.py`.
The older test did not reach them, since it has every controller up.

After the fix we simulated the demo at 1.3 times its load with ten faults per cycle and a killed controller, on six seeds of four cycles.
With 1, 16 and all states solved, the verdicts were equal. With 16, the ratios were at most 0.7 points below the exact ones, and at most 0.12 above, which we attribute to tied optima.

One assumption remains. A miss counts as certain if it stays one when central delivers in the unsolved states what the routers did.
Central plans on estimates and can deliver less than that, so a cycle just above 95% could still be reported as a miss. We did not construct such a case.

## The replay

Rerouting only the affected headends is correct. The random comparison with a state built anew had no changes of demand or latency, and no classes.
`test_random_failures_latencies_and_demands` adds them, and passed without a change.

## Changes to older checks

| Change | Finding |
| --- | --- |
| `clock`: skewed clocks are a time source only after the vote's timeout | Looser. [The argument](../schedules-with-skewed-clocks.md#the-vote) that no rule passes the old check holds. Its three seeds fail the old check on 887d9316 too, so it hides no regression, but it left two known issues without a test that shows them. They are strict expected failures again, under the old check. In 286 new schedules the two checks never differed |
| The preset `demo` became `small` in about 30 tests | The generated files are identical. `test_simulate.py` and the test of the promises with classes also pass on the new `demo` |
| An undrained router's traffic returns 1 s after its next plan, not after the undrain | An intended change. The time is still exact, and the plan has a deadline of 1 s |
| Six tests of upgrades during failures are deleted | They tested an option that was never released. Its replacement is compared with HiGHS |
| The refusal of a drained site's drained router is deleted | The expected failure that it guarded now passes, on more pairs and in both orders |
| An allowance without an own arc counts as none | An intended change; the test has one more case |
| A test of SIGTERM suspends the nodes first | The assertions are the same, and the old test passed 3 of 3 times |
| `drains` excuses the crossing of a drained sibling | Only for a router that has no other exit |
| `freezes` allows new paths at a migration between policies | As at other migrations that change the network, although a change of ceilings alone needs none |
| Withdrawn and lagging routers are no connected neighbours | Only in schedules with devices |
| A measured load of up to 105% fails no cycle | Only with real packets. The replay still judges 100% |

## New checks that were relaxed

| Change | Finding |
| --- | --- |
| The drivers' contract allowed a loss of 0.3% during changes | Only packets need that. The other testbed has its tolerance of 1e-6 again |
| `containment` accepts an empty plan if the deployment has any exclusion | Open. It does not check that the router lacks a permitted path, so it would miss a planner that wrongly finds none |
| A pair's latency bound under safe plans: 90% in place of 99.9% | Open. The safe plan keeps 92.5% within the bound, although all would fit |
| `latency_bounds` needs two cycles in a row | A real spill of one cycle passes. The manual says so, and the verdict's detail counts them |
| The offered traffic is not checked in the cycles of a full restart | A router that starts before its replayer is offered nothing |

## Other findings

Of the 286 schedules, four violated `containment`. Three operator schedules (61000002, 62000026 and 62000066) failed on 2459889b, and pass on 887d9316 and on af7c69c4.
`--siblings` 63000069 also fails on 887d9316: a router accepts a plan that admits nothing. It is not traced, and is a strict expected failure.
