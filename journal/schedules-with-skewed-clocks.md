# Eight fault schedules, and a vote that cannot be faster

| Schedule (`--mixed`) | Invariant | Cause | Change |
| --- | --- | --- | --- |
| 41005565 | `containment` | A plan without any allowance replaced a quarantine that had 3 s left | The controller withholds such a plan |
| 51000008 | `containment` | A router had served its quarantine after a restore. The only witness of its lost write returned later, and started a second one | A quarantine that has outlasted the lost write's lease is not repeated |
| 51000136 | `continuity` | Unconfirmed clocks slewed by 0.09 s, but the votes in their tables did not move. Two right votes then seemed too far apart for any election, until a later measurement | The votes follow the slew |
| 41005048, 41007409, `--siblings` 42000117 | `continuity`, `clock` | The checker expected a result of the vote before its timeout | The checker, below |

## The empty plan

The first fix was a refusal by the router, once its quarantine had ended. It failed: the plan had arrived in time, and its *write* took 12 s.
The fault is also there without any delay, since a controller that then stops leaves the router without traffic for a whole lease.
So the plan is not sent. The bridge's extension does not wait for that router, whose safe allowance stays reserved.

## The vote

In all three schedules the right wall clocks were at both ends of the tolerance, as in −1, −1 and +1 s of five routers. No majority supports their median,
so the vote waits 3.5 s for further voters. The checker counted them as a time source after one round trip per router.

Those votes equal the votes 0, 0 and +2 s, of which the last is wrong. Electing at once then confirms a time that is 1 s off for good, although the next voter would have decided for 0.
We built that rule to see whether the checker's demand could be met (`python -m experiments.first_start_clocks 1000 300`):

| Rule | The three schedules | First starts with a router over 1 s off | Over 0.25 s |
| --- | --- | --- | --- |
| Wait 3.5 s (kept; figures from [the vote's entry](electing-one-time.md)) | fail | 0 | 3 |
| Elect at once | pass | 4 | 57 |

No rule is right in both cases, and a few wrong clocks among synchronized ones are the likely case. So the check was wrong.
It now counts such a majority as a source after the vote's timeout. A majority that supports its median counts as early as before, and no tolerance has changed.
Both effects remain in the known issues as limits.

## Plans that admit nothing

Two later schedules had a router that stopped under a running controller, while another router of its slice had not reported.

| Schedule | Cause | Change |
| --- | --- | --- |
| `--mixed` 51011021, on b8a3e6b5 | The first phase of a rollout could grant the router none of its target, and sent that | Such a plan waits until no other plan is due. Two routers that swap all of their arcs still get one each |
| `--mixed --devices` 1019 | The solver left a router 6e-7 of a distant arc and none of its own, and then nothing | An allowance without an own arc counts as none |

At first such a plan waited only for the phase. In `--mixed` 51022059 the router that held the allowance was slower than that, so it now waits for every open request of a responsive router.
The second change alone broke `--siblings` 9400001, where partial grants had only distant arcs too. The rollout now uses the same definition.
The first seed no longer fails on later commits, so `tests/controller/test_rollout.py` scripts it.

## Three later schedules

Each seed passes with its own change.

| Schedule | Invariant | Cause | Change |
| --- | --- | --- | --- |
| `--mixed` 51023024 | `containment` | A router restarted with a saved quarantine, so it could not resume its plan. It still flooded its stored generation, which the running routers had forgotten, and so revoked one of them | Such a router floods no generation |
| `--siblings` 63000069 | `containment` | A router had not reported to a new controller. The planner left another router no allowance in the remaining share, and that target was sent | While a router is unresponsive or has not reported, such a plan is withheld |
| `--loans` 51028008 | `provisioned` | Shares were static for 0.1 s. A floor then outlasted their release, but not the revocation that each router assumes without advertising it. So no router revoked the loans | The check for a revocation uses the advertised and the released times |

We had guessed that 51023024 came from a late witness, and that the check was too strict. The restored image had no part in the stop, except that it made the routers forget the generation.

The withheld plan of 63000069 leaves the router its last plan and then its safe plan, so the other routers do not get what it holds.
The rule does not apply once all routers respond: a share that has no live path from a router would then deny it a lease for as long as the links are down.
At first it also applied to `empty` routers. That failed `test_first_plans_after_a_missing_report_stop_no_router`, in which they get a lease, so it now covers only routers that it keeps from stopping.

## Open

Of 900 new `--mixed` schedules, four failed: 600 from 71000000 ran on a draft, and 300 from 72000000 on the final code. All four also fail without the three changes, and are strict expected failures.

- 71000469 (`containment`). With a missing report, the routers held more than the usable share, so none could be granted any of its target. Each got a plan without any allowance, as in a swap of all arcs.
  Withholding those would stall the rollout for up to a lease. A fix needs intermediate plans that keep a part of the old allowance, like those of the release phase. It was not built.
- 71000523 (`containment`). Also in a migration, two routers were granted none of their targets and got such plans. Which reservation withheld the share was not traced.
- 71000570 (`clock`). After a vote, a router that was 1 s ahead stepped forward by another 0.97 s, just after a neighbour that was 1 s behind had stepped forward.
  Since fixed: the neighbour had restarted with a wall clock 2 s earlier, too fast for its adjacency to end. Its updates only seemed late, so the router placed its votes by the old response, 2 s too high.
  Those votes include the router's own, so it now asks for a new response if that one is misplaced. This also covers a wall clock that steps back without a restart.
- 71000036 (`floor`). A router's start completed a vote of skewed clocks, which set two clocks back by 0.9 s after its 3.5 s. Such a step restarts the floor, 1.3 s before the deadline.
  This is read from the event log. Unless a step can keep the grants, it follows from the vote's timeout.

## Another 1,127 schedules

827 of `--mixed` from seed 81000000 ran with the fix of 71000570, and 300 from 81001000 with the next fix too. None exceeded a share or the clock tolerance.

- 81000875 never ended, also at 0fef0c52. A vote counts as equal to the router's own clock while the round trip can explain the difference. With a round trip of 0.7 s, a step of 0.4 s ended that, the vote moved by 0.6 s, and the median moved back. So the clock stepped back and forth without end.
  A step now keeps each vote's estimate. On processes, the next response would have ended the loop.
- 81000098, 81000137 and 81001263 (`containment`) fail at 0fef0c52 too. They were not traced.
- 81000371 (`floor`) passes at 0fef0c52, and fails since the fix of 71000570, whose extra requests change the timing. Whether that fix is the cause was not established.
