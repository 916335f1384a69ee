# Controllers that do less under overload

## The problem

On `backbone` as processes on 10 cores, one router's return took 23 s, and the return of 45 took 138 s. Timelines from the event logs of 0.5.0
(seed 8123, cycles of 30 s, a busy machine) showed what the controllers added:

- A router's 17 links came up one by one. Each change started a solve and a rollout in all 8 slices: 73 rollouts and 1,393 plans, and none finished for 14.8 s.
  Each new result replaced the last after its shrink phase, so routers held the minimum of two plans throughout.
- The region held 18 of 23 and 16 of 22 routers of two slices. Revoked routers had no vote, so these slices needed an answer from every returned router,
  and a new generation whenever another one appeared. They sent no plan in 30 s, and solved up to 16 times meanwhile.
- After adjacent routers stopped, the revocation waited for a poll (0.5 s), its timeout (1 s) and a settling time (1 s), one after another.
- A controller's channel to a returning router backed off for up to 1.2 s.

**The roofline is CPU time.** 10 cores give each of 180 routers 55 ms per second. A plan costs a router about 30 ms, with its witnesses, status and emulated flows,
and the plan's own handling is 7 ms of that. So one rollout in all slices, 360 plans, takes 1 to 2 s however short the round trips are. A target of 2 s
permits one rollout. The design therefore removes rollouts. No timeout became longer, except that of a poll to a router that has just answered late.

## The changes

| Change | Why |
| --- | --- |
| No job starts while most routers install the last result. The next then pauses for as long as the last took. | The rate of plans follows the routers' speed. |
| A repair waits until the installed plans have lost its cost, 0.008 s of the slice's traffic. This replaces the fixed backoff of RFC 8405. | Local repair carries 99.5% after one router stops, so few repairs are urgent. The backoff's 3 s delayed exactly the urgent ones, late in a storm. |
| A change that is undone before its job starts causes none. Revoking waits 1 s, unless a job counts on it. | A restart takes 0.4 s. The router then resumes its own plan. |
| A job waits while link state is visibly incomplete: a failure that only one reachable end reports, or a site that has returned with some links. | The first job otherwise plans for a state that lasts 0.3 s, and its rollout delays the right one. |
| A revoked router that has had no plan since votes with a member that has not restarted. | See below. |
| A closed status stream counts as an unanswered poll. The settling time counts from the change of link state. | The three waits overlap. |
| A router that link state shows as returned gets a new channel. | Neither gRPC's nor TCP's backoff applies. |
| The gain is estimated only when it decides something, statuses are merged once per pass, and a refit whose budget is unchanged is skipped. | Estimates took 3.7 s of the controllers' 15.6 s in a region's return, and refits 12 s of the routers' 79 s. |
| A poll's timeout grows by twice the lateness of the last reply, and so does the age that a standby tolerates of a heartbeat. | Instances took over in turn while all routers were slow. |

### The vote of a revoked router

After fencing a router again, an instance needs a later answer from a quorum, because that router may have lost another instance's fence. Such an instance X had a quorum of one of two kinds.
A majority of voters contains no router that is revoked and has had no plan, so it intersects the real voters of any majority that those routers complete.
A quorum of all routers contains every member. A member that has not restarted cannot have forgotten X, not even a volatile fence. X's own revocation
starts a later generation, which revokes this instance's routers wherever the two meet. The quorum's time stays that of the announcement, so it extends no lease further.

Two simpler rules are unsafe. If every member's answer sufficed, a member that lost its disk would hide X; a test plants this, and the checker reports `share`.
If routers with an intact store needed no new quorum, one that kept X's fence only in memory would hide X.

## Measurements

Seed 8123, 10 cores of a busy machine, cycles of 30 s, one run each. Flooding and the share protocol changed at the same time, so a row shows the gain of this work alone only where it says so.
[The benchmark](../docs/benchmarks/recovery.md) has another seed.

| Code | One router returns: 99% after; loss; rollouts in 15 s | 45 stop: loss | 45 return: rollouts in 25 to 30 s |
| --- | --- | --- | --- |
| 0.5.0 | 14.6 s; 379 Tb; 73 | 288 Tb | 94 |
| Pacing, votes and channels alone | over 15 s; 442 Tb; 16 | 340 Tb | 39 |
| With sparse flooding | 12.6 s; 198 Tb | 259 Tb | 28 |
| With copied grants, and waiting for incomplete link state | 3.1 s; 49 Tb | 193 Tb | 50 |
| With one advertisement per return | 1.6 s; 29 Tb; 16 | 202 Tb | 36 |

**Pacing alone gained no traffic.** It cut the rollouts by a factor of 2 to 4, but flooding and the revocation of loans still saturated the cores.

## Wrong guesses

- The first hold lasted until a rollout's last reply. A few slow routers then delayed the next job by 10 s. It now lasts only while most routers are busy.
- The delay before revoking first had two exceptions, a missing quorum and a new cycle. Either held at almost every restart.
- Waiting for every site with a healed and a down link delayed a router by 1 s beside any dead one. Only sites that were cut off count now.
- Garbage collection takes 0.4% of a router's CPU time, and loading a router 60 ms. Neither was changed.

## Not built

- Keeping a dead router's allowance unused, so that it resumes at once. Its slice's shares shrink with its claims, so the others would lose traffic throughout the outage.
- Planning for a dead site as if it were drained. Its traffic would then need no plan at the return, but would take allowance from live traffic.

## What is still missed

- Every target for 10 cores was missed with seed 9417, on a machine that five clusters saturated. Alone on its cores, seed 8123 met two: one router returned in 1.6 s,
  before the share rule changed, and the first 45 restarts of a rolling restart carried 99.2% on average.
- A cluster on 4 cores of that machine installed no plan, even before its fault. 54 of its routers first started after cycle 0. Another run there lost a process of its analysis. The cause was not traced, and may be the shared machine.
- The audit `random` (226, cycles of 20 s, 4 cores of that machine) still fails: 82% of the optimum after a drill, 6 of 30 restarts without a plan after 5 s, and 2 needless takeovers. They were not traced.
- Of 200 new mixed schedules, seed 7300037 violated `floor` and 7300059 `progress`. The second passes on later code, which may only have shifted its timing; the first remains.
- A revocation takes 4 to 5 s after 45 routers stop, because each of four generations makes 77 routers advertise an echo. It is repeated in every cycle. That is the controllers' next bottleneck.
