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

## Three runs against 0.5.0

0.5.0 (2586a361) and 4fb94645 alternated on a 32-core virtual machine that ran nothing else, with the new seed 5531 and 4 cycles of 60 s. Each run had three clusters, on 10 cores each:
the two outages after 35 s, the full restart after 50 s, and the rolling restart after 50 s. The script was the single-file predecessor of `experiments.fault_costs`, the same for both commits.

A cell gives the seconds until throughput stays at 99% of the optimum (in parentheses, until it first gets there, if that differs), the loss in Tb, and the phase's mean and final percentage.
"No" means not within the phase.

| Phase | 0.5.0, run 1 | 0.5.0, run 2 | 0.5.0, run 3 | 4fb94645, run 1 | 4fb94645, run 2 | 4fb94645, run 3 |
| --- | --- | --- | --- | --- | --- | --- |
| Start of the outages' cluster, 35 s | no; 6,464; 69.3, 64.9 | 2.6; 105; 99.5, 100 | 2.5; 103; 99.5, 100 | 19.1; 707; 96.6, 99.5 | 15.9 (2.7); 220; 99.0, 100 | 11.9 (6.2); 189; 99.1, 100 |
| One router stops, 60 s | no; 12,753; 63.5, 64.6 | 4.3; 46; 99.9, 100 | 4.3; 51; 99.9, 100 | 23.8 (19.2); 317; 99.1, 100 | 2.7; 34; 99.9, 100 | 2.2; 28; 99.9, 100 |
| It returns, 30 s | no; 6,637; 63.2, 63.7 | 26.5 (24.7); 612; 96.6, 99.7 | 22.3; 667; 96.3, 99.6 | 6.8; 142; 99.2, 100 | 2.1; 33; 99.8, 100 | 1.5; 26; 99.9, 100 |
| 45 routers stop, 60 s | no; 6,064; 68.1, 78.2 | 27.5; 319; 98.3, 100 | 31.1; 348; 98.2, 100 | 25.7; 329; 98.3, 100 | 9.3; 119; 99.4, 100 | 11.6; 133; 99.3, 100 |
| They return, 55 s | no; 18,786; 43.2, 43.9 | no; 15,657; 52.6, 54.3 | no; 15,650; 52.6, 53.9 | 41.6 (32.7); 7,090; 78.5, 100 | 16.3; 3,106; 90.6, 100 | 27.5 (16.1); 3,624; 89.0, 100 |
| Start of the full restart's cluster, 50 s | no; 10,520; 65.0, 59.2 | 2.5; 106; 99.6, 100 | 4.1 (1.8); 83; 99.7, 100 | 39.1 (20.3); 877; 97.1, 99.8 | 17.1 (2.7); 226; 99.2, 100 | 10.8 (2.1); 172; 99.4, 100 |
| Full restart, 190 s | no; 113,209; 0.8, 1.6 | no; 100,973; 11.6, 30.4 | no; 106,550; 6.7, 12.8 | 106.6 (85.5); 39,505; 65.4, 100 | 59.0; 26,287; 77.0, 100 | 70.6 (59.2); 26,497; 76.8, 100 |
| Start of the rolling restart's cluster, 50 s | no result | 2.4; 100; 99.7, 100 | 2.3; 98; 99.7, 100 | 47.5 (16.0); 684; 97.7, 99.3 | 16.8 (2.8); 240; 99.2, 100 | 18.8 (1.6); 243; 99.2, 100 |
| Rolling restart, 180 s and 10 s after it | no result | no (0.1); 62,285; 45.4, 18.6 | no (0.2); 66,231; 42.0, 9.3 | 183.6; 23,251; 79.6, 99.6 | 179.4 (0.2); 1,941; 98.3, 100 | 179.3 (0.1); 1,313; 98.8, 100 |
| Worst cycle of the outages | 44.7% | 54.8% | 54.8% | 79.5% | 91.0% | 89.5% |
| Worst cycle of the full restart | 0.2% | 4.5% | 2.8% | 9.4% | 43.7% | 43.2% |
| Worst cycle of the rolling restart | no result | 23.8% | 15.5% | 62.2% | 98.0% | 98.7% |
| CPU seconds used, with the analysis | 5,326 | 6,871 | 7,189 | 5,868 | 5,770 | 5,676 |
| CPU seconds that the virtual machine waited for its host | 3,995 | 3 | 22 | 2,163 | 101 | 52 |

- **Run 1 was short of CPU time in both versions, and unequally.** It is kept in the medians. In 0.5.0's, both restart clusters reached the limit of 305 s for a run, and the rolling restart's analysis reached its limit of 110 s.
- Durability and overload held in all 17 analyzed clusters. The throughput promise held only in runs 2 and 3 of 4fb94645's rolling restart. Every other cluster had a cycle below 95% of the optimum.
- In every run, 4fb94645 missed the targets for one router's loss (20 Tb), the stop of 45 routers (6 s), their return (8 s, 1,500 Tb) and the full restart (20 s).
  It met one router's time (2 s) in one run and the rolling restart's worst cycle (98%) in two, one of them only to the printed precision.
  These times include the start of the processes, which the targets leave out.
- **A cluster's first start regressed.** In runs 2 and 3 it lost 172 to 243 Tb against 83 to 106 Tb, and 8 to 24 routers logged a shortage of CPU time against at most 1. The cause was not traced.
- Pauses, partitions, `--two-hosts`, 4 cores and 32 cores were not measured in these runs.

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
