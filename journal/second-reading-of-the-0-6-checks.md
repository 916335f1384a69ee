# A second reading of the checks of 0.6.0

A model that wrote none of the changes read every removed or changed line since 2586a361 (0.5.0) in `tests/`, `checking/` and `lab/verification/`, except
`tests/shadow` and `tests/protocols/gnmi`. Where a check was looser, it ran the original against the new code. All figures are from the simulation or from unit tests.

## Three regressions that the changed tests hid

All three are fixed.

| Regression | What hid it |
| --- | --- |
| A restarted router kept 3% of its shares for up to 14 s while some share messages were lost. `ShareFaultSchedule` violated `floor` in 3 of 12 seeds, and in none in 0.5.0. | Only the search for planted bugs ran that schedule, and it skips every invariant but `division` and `capacity`. Seven such seeds are now a test. |
| `import` gave wrong rates for unnamed routers with blanks: 90 Gbps for 95, and 0 for 90. | Eight rows of `test_a_blank_rate_is_interpolated_from_its_own_router` were deleted, and five of them failed. They are back. |
| After a backward step of the clock, a heal was merged after 12 s instead of 0.05 s. | The storm of the flooding tests changed from link advertisements to generations. A heal now has its own test. |

## Restored, because the original passes

- The random schedules again have to detect `borrow_despite_revocation` and `release_leases_at_once`. They had been removed as undetectable, but seeds 10 and 49 detect them.
- Each planted bug of `test_loans.py` has one seed again, which must pass without the bug. The search over 30 seeds could fail too, but ten of its eleven rows needed only the first.
- Five recorded schedules had lost their run without a bug, together with the bugs that were planted in them.
- Claims conserve flow on links from 10 Gbps, not from 100.
- Two rows of `test_traffic_above_the_capacity_of_a_link_fills_it` run with the default class priority.
- A refused freeze changes no record, except that of its turn.

## Looser, because the original fails

| Check | 0.5.0 | Now | Verdict |
| --- | --- | --- | --- |
| A lender of 85 Gbps of `interactive` traffic on a full link | 85.0, and 96.5 in total | 84.2, with either class priority | A regression of 1%. Accepted as a conflict: a larger margin idles the link when readings are too high. |
| The same with 60 Gbps, as `interactive` or `default` | 60.0 | 59.6 | The same. |
| 2 Gbps of `bulk` beside another slice's 110 of `interactive` | 2.0 | 1.5 in the first 150 s | Agreed: that is what priority across slices means. `--class-priority slice` passes the old limit. |
| A router with 10 Gbps restarts beside a cut, in an outage of share messages | 10 Gbps within 6 s | 1.07 Gbps for 40 to 50 s | A regression. Accepted: 0.5.0 also admitted 1.2 Gbps for that long without the restart, and the old result needs every restart to end all loans. |
| A restarted router has its provisioned shares in such an outage | After 4 s | When its loans expire | Agreed. Without the cut it admits all of its traffic after 2 s, and the borrower keeps 113 Gbps instead of 78. |
| `plan` for a pair of 2,000 Gbps behind two short ones | 40, 60, 60 | 7, 93, 93 | Agreed. The old test required 80% of the maximum. |
| A link that flaps every second causes at least 30 plans | 30 to 60 | 2 | Agreed. The promise is the upper bound. |
| Nobody is revoked if flooding takes 3 s | An expected failure | One router is revoked | Agreed. The share is checked at every event, and the passing row is unchanged. |
| A migration commits without first switching the policers | Passes | Violates `policer` | Agreed: the script now does what the command does. A command of 0.5.0 does not, so operators' machines must be upgraded first. |
| A refusal names the concurrent command's link | It did | Only the loss | A small regression. The refusal and its figure are still asserted. |
| Files with repeated rows, or polled every 100 s | Read | 34 test cases are refused until an option is passed | A regression for those files. Accepted: the same guesses misread others, and the error names the option. |
| `--repeated-rows once` with two equal rows in every poll | Their sum | One of them | Agreed. The old test contradicted the option's name. |
| A drain that 0.4.0 stored returns with its removed circuit | It did | Test and code are deleted | A small regression for stores that old. Not measured. |

## As strict, or internals of a deleted mechanism

Agreed: the tests of pricing rounds, prices, the bid filter, the load reserve, the token bucket, proposals, and the timers and majority of isolation. So are the planted
bugs and relay bugs that replace theirs. `omit_deployment_hash` is detected as `policer` instead of `division`. The share that the division gives to an `interactive` claim of 0.8 fell
from 0.84 to 0.8, and its effect is in the first rows above.

`verify` has two new excuses, and both are narrow: a miss while a controller's log is silent is `not_exercised`, and `durability` skips the time in which a site's index belonged to another site.
The first also hides a miss of the healthy slices in that cycle, but never reports `held`. A stopped heartbeat now needs a second record to count as a kill, which is right, since an early copy looks the same.

## The checks that were already looser than at 9ade125

These verdicts come from reading the code and the arguments.

| Check | Verdict |
| --- | --- |
| `FLOOR_FRACTION` | Agreed. It models what a headend uses, follows the product's constant, and a test shows that a larger floor is detected. |
| A starting router becomes a time source later | Agreed. No router can use a time before it can have arrived. |
| `limits` omits blocked bundles; `is_admitting` | Agreed. The data plane drops that traffic, and the second check is stricter again. |
| `isolation` between processes | Agreed. It says `held` only if the policies are equal. It cannot detect harm below 5% there, so that rests on the simulation. |
| The excuses of `fallback`, `durability` and `freezes` | Agreed. Each needs a recorded cause, and two were narrowed. |
| The two expected failures of `test_planner.py` | Agreed that they contradict the 95% promise. A new test pins the value that it allows. |
