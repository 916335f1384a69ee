# A second reading of the changed tests

The redesign for 0.3.0 changed or deleted lines in 42 existing test and checker files. Someone who wrote none of them read each change,
and ran the old assertion where it still had a meaning.

## Made strict again

| Change | Finding | Now |
| --- | --- | --- |
| The random operator runs the shipped commands | A step needs every router and an unsuperseded ballot. Seeds 1 to 15 applied 25 router steps, in 2 seeds; they had applied 644 | `MigrationSchedule` has short faults and few overlapping commands: 395 steps, in 8 seeds |
| The planted `check_step` bug was dropped | No seed of 29 found it, for that reason | Restored; 3 of the first 11 seeds find it |
| Two planted bugs ran without the wait after a skipped step | Both are found with it | The wait stays on |
| The capacity invariant left out routers that call themselves untrusted | It relied on the code under test | Their allowances count |
| `omit_bridge` had to violate `fallback` in place of `overload` | Seed 790 overloads a link (107.4%), and `verify` sees it | Both |
| Plans in three cycles: exactly 18 became at most 18 | 17: one router's first plan is already final | Exact, by cycle and router |
| Load of an undrained site: above 15 became above 6 Gbps | 15 was wrong: shortest paths give 7 to 11 | At least 7, less 1% |
| A new gNMI demand's first rate was no longer tested | Still right | Restored, within 0.5% on the fake routers' shared clock |
| The trace was recomputed only with dynamic shares | | Static too |
| The page tests ignored every network error | | Only those of queries to the test's server |
| The class metrics were excused from the scrape test | Nothing scraped them | A test of their own |

A serial operator alone gave only 72 steps: long outages, more than competing ballots, had stopped the migrations.
The stronger schedule then found a bug in 1 of 600 seeds (602). A router that lost its store, restarted, and had its clock step
forward moved to its safe plan 71 s early. Widening the capacity invariant also widened a check of share modes by mistake, which gave false alarms.

## Accepted

| Change | Why it is right |
| --- | --- |
| The trace lists policies without weight | The trace format requires it. The test requires that one exists, with a limit of 0 |
| `verify`'s planted bugs take the first seed with a true overload | The choice does not ask `verify`, the nodes' own clocks are back, and the correct run must hold four promises in place of one |
| The lease invariant excuses a paused router or a wrong clock; `verify`'s tests inject no such clock | Both faults are new, and the excuse holds only within the bridge. Two controller tests had switched the invariant off |
| The capacity invariant leaves out a router whose traffic no neighbour accepts | That traffic loads no link |
| A witness forgets sequences at its restart | Its own store may be restored. `test_recovery.py` covers what replaced it |
| `test_runtime.py` and the scavenger tests are gone | So is their code: routers change topology in place |
| The test of another slice's generations moved from the forwarder to the service | So did the filter |
| Hand-written plans have no bridge | `verify` now checks the bridge, which those logs never contained |
| The gNMI rate is taken within one read | The tolerance is the same |
| A running cluster's page stays live after a report | The old assertion described the bug |

## Later changes

Another reader, who wrote none of them, reviewed these. The old checker rejects all four correct executions in `test_invariants.py`.

| Change | Was the old check wrong? | Is the new one as strict? |
| --- | --- | --- |
| 6fa5cf5, capacity: both ends must have a link up | Yes: a sender uses no link that it has down | Yes, but it relies on the routers' own link state |
| 6fa5cf5, limits: flooding blocked by a pause | No: the overload is real, though the headend cannot know of it | No: 4.5 s in place of 1 s, only without another flooding path. Accepted as a limit of the product, not as a false alarm |
| 6fa5cf5, recovery: a plan stored by a write that crashed | Yes: that plan is newer than the acknowledged one | Yes: an older stored plan still violates it |
| 6fa5cf5, recovery: 1 ns of tolerance | Yes: rounding | Yes: 1 µs violates it |
| c0b333e, event log: 149 in place of 128 | Yes: old events but the last may be omitted | Yes: still an exact list, with every recent event |
| d6135ab, two restart tests discard the checkpoint | Their setup no longer lost the grants | Yes: same assertions. The new restart test checks only which grants are nonzero; exact equality fails |
| d6135ab, the two share restart faults discard the checkpoint | Likewise | Yes for lost grants, but only random crashes resume a checkpoint. With it kept, 90 schedules had no violation |

## Left weaker in 0.3.0

Bytes that are no protobuf reach the gNMI reader as a stub's `None`, and no longer through gRPC. The schedules also drew no two clocks with
the same error, and completed no migration after the faults had healed. They now do both.

## The checks that were loosened for loans, recovery and standbys

Between 918a7ab and 2174d26, these checks were loosened without a second reader. A model that wrote none of the product then tested them in three ways.

1. **Without the exemption.** The stricter check ran beside the accepted one in 167 mixed schedules from seed 5000000. So did a new measure, which
   follows each path's rate limit hop by hop until a link is down at either end, and compares the sum with the capacity. It finds a router that ignores
   its revocation in 13 of 20 schedules. It found no overload in those 167, or in 352 more at d5dc515.
2. **With a planted bug** that the exemption could hide, in 20 or 30 schedules of the faults that expose it.
3. **With a scripted execution,** where random schedules do not reach the exempted case.

### They hid a fault of the system

| Change | Evidence | Now |
| --- | --- | --- |
| `floor`: 7 s in place of 5 s | 3 schedules fail at 5 s, and one at 7 s. The deadline had been fitted to a wait of 3.25 s in the protocol. | The wait is gone, and the deadline is 5 s. |
| Loans: one exempt second after an undetected break | In a scripted cut of 7 s, the shares sum to 163% of an arc for 93 ms. Of 176 random schedules with such cuts, none reached that. | A revocation waits for echoes, and the exemption is gone. |
| `limits`: back at 1 s, with pauses detected in 0.7 s | The simulation has a constant delay. A real connection began with 3 s and needed 25 s to get near it. A delay of 3.5 s fails 2 of 30 schedules. | Fixed from the second hello on. Overloaded routers and those on one machine still wait longer. |
| `verify`: no policer drop counts in a cycle with a restart | It printed "no healthy slice was policed" while restarted owners policed loans for 2 s. | Only that owner's arcs are exempt, for 1 s. |
| Audit: three reboots use three routers | That changed the workload. One router's third reboot took 9.1 s, because its links were damped. | Reboots are not damped, and a drill repeats them. |

### It could hide a fault

Liveness restarted its deadlines whenever a node corrected its clock, and exempted routers near a wrong *node* clock. Both are reactions of the system, not faults.
A planted bug stops a router for 4 s at each step of its wall clock. `continuity` found it in 10 of 20 schedules, and in none once it also logged a correction.
The premise is now computed from the injected faults. `continuity` also paused for 5 s after any router's fault, and the new invariant `containment` covers that time.

### Accepted

| Change | Why the old check was wrong | Why the new one suffices |
| --- | --- | --- |
| `share`, `capacity` and `policer` count only reachable arcs | 13 schedules fail without this, and in none does the hop-by-hop load exceed a capacity. | A router that ignores its revocation is found in 23 of 30. The further exemption for arcs that a router believes unreachable was never needed. |
| `limits` omits paths over links that the next router refuses | 4 schedules fail without this, again with no overload. | Detecting failures in 1.05 s is found in 11 of 20. |
| `lease` excuses a stopped clock while nobody accepts the router's traffic | Such a router cannot know the time. No schedule of the 167 needed it. | Policies that never expire are found in 6 of 30, and accepting any clock in 12 of 30. |
| `resumption` excuses a revoked router | Its allowance belongs to others. No schedule needed it. | It is a stated limit: without a controller, that router admits nothing for up to a lease. |
| `takeover` allows an unlisted instance one more cycle | It had six. | Listed standbys have 10 s. |
| `verify`: a safe state before a clock correction is no fallback | The router admits nothing in it. | A safe state that admits traffic still counts. |
| `verify`: any share after a lost record of a grant | The log cannot show what was granted. | The sum must still fit the link, which is the promise. |
| Audit: an `empty` router may report an older version | A restored store is kept in quarantine. | A new check requires the latest version whenever it admits traffic. |
| Audit: shares below the provisioned ones just after `shares static` | Lenders must wait for borrowers. | Shares above them still fail. |
| Audit: no takeover from a controller that cannot write | A controller has no store. | Every other fault still needs one. |
| Audit: 10 s for a router that missed a migration step | It waits by design, and the target of 5 s is for reboots. | It is wider than needed, since it covers any lost disk after any migration. |

A verdict without a count rests on reading alone.

### Changes that were read as they landed

| Change | Verdict |
| --- | --- |
| Without a time source, `lease` and `recovery` count on the router's own clock | Accepted, since the new invariant `clock` is stricter everywhere else. It allows 2 s for a correction, and a residual error of twice `clock_error_s`. |
| A router pushes its status when a blocked channel reopens | Accepted: TCP or the reconnect does that. |
| `provisioned` waits 15 s after any break, and starts over at every `shares` command | Accepted as a limit of the product, not as a false alarm. Without grants, a restarted router can stay on the floor that long. It also exempts breaks that disconnect nobody. |
| `verify` attributes drops in the second after an owner's start to that restart | Accepted: the same drops occur in cycles without a rogue controller. They are 0.02 to 0.3 Gbps in a cycle's mean. |
| `containment` omits a router whose clock is not yet set | Accepted: the invariant is new. |
| The ring's heal may take 4 replans in place of 2 | Accepted: heals now replan at once, and the test also requires full traffic after 2 s. |
| The plan check imports the solver's numba options | Accepted: they hold no logic. |
| A router that was paused is no time source, and a slice has no deadline for plans while one of its routers lacks one | Accepted as limits of the product. `containment` still protects the other routers. |
| `verify` allows any share from the end of a log's gap, and dates no router's record by a controller's uncorrected clock | Accepted: the sum must still fit the link, and the routers' own readings still count. |
| `verify` polices a rogue slice at its smallest share within the clock skew | Accepted: the routers' own readings still show a real overload. |
