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
A router still gets a plan without any allowance if its *target* has none, which a missing report can cause.

## Open

In `--mixed` 51023024 a router resumes its plan after the restore of a disk image, and enters quarantine 7 s later, when a neighbour starts.
That looks like a late witness, which makes the quarantine right and the check too strict, but it was not traced.
